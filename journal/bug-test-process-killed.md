# Test processes died of SIGKILL on a shared machine

**Found by** one CI run beside other test clusters: two `git` processes and one `git-causal` in unrelated tests of `test/artist`.

**Cause: unknown.** The kernel counted no kill for lack of memory. Process ids wrap within seconds under that load, so a kill of a stale id by another program is the guess.

**Check.** The kernel's `signal_generate` events were recorded through a later, complete CI run, which passed. No `git` process was killed, except by a replica,
and `git-causal` only by the tests that intend it. `strace -f` was too slow for the tests to start their clusters.
