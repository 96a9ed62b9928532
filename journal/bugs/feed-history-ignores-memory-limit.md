# The feed's history ignored `memory_limit`

**Found by** the script of STALL2: twelve concurrent pushes of 30,000 files took the leader to 734 to 763 MiB at a limit of 256 MiB. The documents allow 687.

**Cause.** The feed kept the decoded records of the last 30 s, up to 250,000 at any limit. In a heap profile, the live heap grew with each finished push,
and `decodeIndexed` alone held 117 MB. The collector's headroom adds half as much again.

**Fix.** The history gets an eighth of `memory_limit`. From 1,536 MiB on, that is the same 250,000 records. The peak was 573, 598 and 609 MiB in three runs, with 37 MB in `decodeIndexed`.

**Cost.** With a smaller limit, a lagging watcher reads the state sooner.

**Wrong guess.** The script had passed at `ca1eb86`, so this looked like a regression. Rebuilt, that commit took 735 MiB with the same profile.

**Test.** `TestHistoryStaysWithinItsBytesAndOlderCursorsReadTheState`.
