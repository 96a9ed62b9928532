# Test processes died of SIGKILL on a shared machine

**Found by** CI runs beside other test clusters: `git`, `git-lfs` and `git-causal` processes died in unrelated tests of `test/artist`.

**Cause.** The kernel's `signal_generate` events traced one kill to a Python process outside the project, which ran while reproduction scripts did. The script is unidentified, and three
earlier kills were not traced. Process ids wrap within seconds under that load, so a kill of a stale id is the guess. The kernel counted no kill for lack of memory.

**Check.** In a complete CI run with that trace, no `git` process was killed, except by a replica, and `git-causal` only by the tests that intend it.
`strace -f` was too slow for the tests to start their clusters.
