# Nobody waits for another user's work

All figures are from one run each at `studio`, on packet-level links with 0.1% loss, on a shared machine whose load average was 25 to 70.

## Locks and the trunk's objects

Two thirds of a slow grant in `mixed` were spent waiting for the trunk's newest pack. The first fix read an earlier tip, but gave up after
any landing, because a landing changed files without a record of which. It also did nothing for a lock on the trunk itself.

| Option | Verdict |
|---|---|
| Make objects readable when their entry is applied | Not built. A replica outside the majority still has to pull a large push. |
| Keep the trunk's version of each changed file in the state | Not built. Classifying a file needs its blob, and a base link needs the history. |
| Mark every file that a trunk changes, and substitute the tip inside `FindFiles` | Chosen. One comparison replaces four, and every caller gains. It costs one write per changed unmergeable file. |

The ref records since which version its updates have written markers, because the log can still hold commands of an earlier release. The
chain's scenarios and model check after every push that the markers cover the diff. A lock still waits if the newest pack changes its own
file, if the file's head is a repeated link and the branch is the trunk, or if it names a new path there.

## Ingestion

One goroutine ingested all packs in order. After a pull it ingested again every pack since the first failure, and waiters polled. The Git store
checks that all references are present, so any order is safe: commands are now ingested in parallel, and a pack that lacks an object waits for that
object. Advertisements held a mutex while they waited for the outbox, one after another, which a trace showed as 12 s of waiting per second. They now share one refresh.
`EnsureObjects` also gave up the request's core when nothing was missing.

`mixed`, 40 s, before and after both changes. The second build has other work of the same half hour too, and the first run lost 10% of its CPU time to the host, so this is an upper bound on their gain:

| At c, ms | Grant p99 | Push p99 | Submit p99 | Landing p99 | Bulk push | Edit cycle p50 |
|---|---|---|---|---|---|---|
| Before | 7,062 | 7,094 | 15,925 | 22,479 | 16,515 | 2,875 |
| After | 817 | 392 | 930 | 678 | 3,940 | 731 |

The last three columns are of all offices. Catch-up pushes fell from 5,118 to 3,089: editors of hot files retried only because their pushes were slow.

At first each finished command looked up the missing object of every blocked one, which is quadratic in one branch's backlog. Blocked commands are now indexed by
that object: 2,000 chained packs took 3.4 s of CPU instead of 7.8 s, in one run each. Finding the next command to start still scans the list, without lookups.

Skipping the ingestion of a pack that this replica built was not built. Committing the quarantine instead would store a refused submit's blobs, which then look old.

## Evaluation without the network

A session has an interface with only the local methods, and ends with an error that names what it needs. Waiting for the outbox stays inside
the evaluation: the trunk moves a dozen times a second, so a long evaluation that ended for each absent tip would never finish.
An evaluation stops at its first need, so one that lacks many old LFS objects is repeated for each. Pushes read their own objects beforehand.

## Large submits

A small submit that is ordered after a large one cannot be acknowledged before it. So the small ones must go first, and the large one cannot know its parent until its turn.

| Option | Verdict |
|---|---|
| Stage links with a placeholder, and patch in the revision at the commit | Not built. The revision is also part of keys, and nothing would check the submit on its real parent. |
| Push to a hidden branch, then merge | Not built. The merge is checked in proportion to the large submit, and the two steps are not atomic. |
| Stage the push from an older tip, and check the other submits as a merge into it | Chosen. The turn costs what the others changed. History gains a merge commit if the trunk moved. |

`causal-bench submit`, with nine users submitting one file after another; the slowest of their submits in a, b and c:

| Beside a submit of | Before, ms | After, ms | After, second run | The large submit: before; after |
|---|---|---|---|---|
| 1,000 scattered files | 528, 528, 451 | 238, 238, 310 | 227, 298, 242 | 1.9 s; 1.9 and 2.0 s |
| 20,000 adjacent files | 4,456, 4,456, 4,538 | 254, 253, 241 | 262, 267, 335 | 6.6 s; 3.4 and 3.3 s |

The medians are 148, 155 and 222 ms in all cases. Three trips are 198, 198 and 243 ms, so the slowest submits miss that by up to 100 ms. The rest is
the wait for the batch in flight, which only pipelined batches would remove. The large submit got faster because it is evaluated once, not twice.
Two large submits that are staged together make the second one's turn cost the first one's files. A conflict of the stage still repeats its whole evaluation.

My first test slowed the leader's links to hold the stage open. The leader then handed over, so the test now runs in one process, with a hook in the log.

## Smaller waits

- The leader asked every store for the LFS objects of a forwarded submit. The forwarding replica now sends what it has just confirmed.
- Each advertisement waited until the replica had pulled every tip. A push now gets the tips that are on their way, and a fetch waits only for the refs that it asks for.
- Retired tips cannot be dropped, since a commit that was accepted is never sent again. The leader replaced each 256 with one commit that had them as parents, until [that was removed](bugs/combined-retired-tips.md).

## Open

120 submitters reached 214 and 162 submits a second after these changes, and 229 before those of large submits. In the second run the leader handed over, and
the slowest submit took 5.9 s. A third run ended with an unknown outcome. The cause of neither is traced; the replicas shared their disk with builds and tests.
On an otherwise idle machine, none of six runs failed or had a submit above 0.7 s. The first three showed [a second round trip for each batch](bulk-commands.md#batches-of-submits).
