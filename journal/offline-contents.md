# Which file contents a partial clone keeps

## A switch without the server

Git deletes the files that a checkout removes, and only then fetches missing blobs or runs the LFS filter. Either failure leaves deleted files under the old HEAD, and no hook runs earlier.

| Option | Verdict |
|---|---|
| Clone with every small blob | Not built: 2.5M pointers and their history, and a large text file still fails |
| Fetch the LFS objects of every branch | Not built: 12,000 branches of other teams' assets |
| A background download after each fetch | Not built: "fetch, close the laptop" would lose the race |
| **Blobs of every tip, LFS objects of followed branches, and pointers for the rest** | Chosen, all within the sparse checkout |

Git has no hook after a fetch either, and it updates its refs only after the remote helper has exited. So the helper reads the tips from the list of refs that passes through it, and downloads before it exits.
`rev-list` cannot do the walk: a sparse filter or a wildcard path enters every directory. Our walk skips what equals HEAD and reads each version of a directory once. A file lists the finished tips.

`lfs.skipdownloaderrors` is the only way to make the filter finish. Its cost is that a failed download online also ends with a pointer file, an error message and exit code 0. That is recoverable, whereas half a checkout looked like the user's own deletes.
`git causal` turns it off for its own checkouts. `git lfs pull` cannot replace the pointers in a partial clone, hence `git causal download`.

A review found that `submit` published a file saved over a placeholder, and that `lock` exited 0 on a placeholder whose object the server lacks.
The index shows the first case: until the file is staged, it has the pointer's size. So `git add` is the confirmation, as for a delete after a failed checkout.

Our first test passed for the wrong reason: it went offline through a dead proxy, and git-lfs uses no proxy for loopback addresses.

A fetch with nothing new, in a repository of four files, took 164, 168 and 179 ms of processor time before and 197, 212 and 210 ms after (medians of 10, alternating, on a loaded machine).
With 10,000 text files, 7,200 branches of three edits each, and a tenth of the files checked out, two alternating runs gave:

| Seconds of processor time | Before | After |
|---|---|---|
| `git causal clone` | 1.6, 1.7 | 2.6, 2.7 |
| `git fetch` with nothing new | 0.26, 0.30 | 0.42, 0.49 |

The Git directory grew from 7.2 to 7.8 MB. The studio repository, with its wide trees, was not measured.

## Freeing space

`git lfs prune --force` deleted staged edits, and edits on a detached HEAD or in a merge commit. `git causal prune` needs two independent reasons to delete an object: nothing unpushed refers to it, and the server says that it has it.
The second alone is not enough, since the server collects the uploads of a refused push. The first alone would trust our list of the places where Git keeps work. Deleting only what pushed history refers to would be safest, but walks all of that history.
