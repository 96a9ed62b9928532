# Reconnecting clones and catching up, at full size

**Question.** At the studio's full size, do 300 clones whose cursors are hours old and all differ get right and timely views during a failover? What else loses data, answers wrongly or stalls
everyone there? A model tester asked it of 665398b9 on one 32-core VM, for 32 minutes.

| Subject | Result | Stolen | Since |
|---|---|---|---|
| 300 old cursors | None was current after 113 s; 4 of 4 runs, also without a fault. Three views that were decoded later were right | 0.1 to 9.1% | [Changed](bugs/old-feed-cursors-stall-everyone.md), not measured again |
| A replica after a partition of 40 s under `mixed` | Its lag grew from 23,700 to 49,200 entries until the load ended; 2 of 2. The search for complete tips took 76% of its CPU. Without merges of the trunk it caught up in 23 s | 3.0%; not recorded once | [Changed](monotonic-served-tips.md), not measured again |
| Memory at twice the load, with a limit of 1,536 MiB | 3,702 MiB against a bound of 3,189; one run. Of 1,967 MB live, `state.Store.Apply` had allocated 595 and `mergeOverlay` 214, and neither has a share of the limit | 6.9% | Open |
| A lock view after 1.8 million files | 318 MB, and `git causal locks` takes 10 s and 2 GB | 1.6% | Open |
| Replies that name a lock which no client was granted | 36 of 226,591 attempts in 9 runs: 22 at a killed replica, and 14 of unknown outcome at a cut-off one. Each attempt had its own working copy id, and mutual exclusion was checked over all named locks, granted or not. None overlapped another lock. That checker was not tried on a faulty server | | Explained |
| A returning voter deposes the leader | Not seen in 5 returns | 2.9 to 9.4% | |

The benchmark's checker found no wrong answer in 6 runs. Three more did not drain, and are unchecked. Watches from old cursors, old cursors beside `mixed`, and cache replicas were not run.

**Leads.** A follower that restarted after 35 s delayed its own grants by up to 3.4 s. During the failed catch-up, 177 locks of another office were held for over 15 s, perhaps by the driver's connection pool.
