# Lost work and wrong answers in `git causal`

The client promises never to overwrite an uncommitted change and never to hide an unknown outcome. We read it
against those two promises, and wrote each suspicion as a test in `test/artist` before changing any code.

## What was wrong

| Fault | Cause | Fix |
|---|---|---|
| `merge` with a text conflict overwrote an uncommitted asset | The check compared HEAD with the result. An asset that keeps HEAD's version is in no such difference, yet resolving its conflict checks it out. | `CheckStartMerge` refuses first. |
| The `git restore` that `rescue` prints overwrote `Crate1.uasset` when it named `Crate[1].uasset` | Git takes a path for a pattern. | Printed Git commands use `:(top,literal)`. |
| `lock 'Crate[1].uasset'`, and any glob inside `Old [ab]/`, selected other files | Every absent path with a bracket was a glob, directories included. | The part of a path that exists is literal, and a glob needs `*` or `?`. |
| A pull made a new file outside a sparse checkout look like an edit of another user's file | We trusted `git checkout` to refuse, and it does not check such paths. | Every update is checked first, ignored files too. |
| `retract`, repeated after a lost reply, voided a second edit | "The latest edit" is another one by then. | The ledger records the head that was to be voided. |
| `submit` printed "Unlocked" for a release that never arrived, and its retry hid an unknown outcome | The last error won. | It reports the release as queued, and keeps the unknown outcome. |
| `submit -m` skipped a mistyped path, committed the conflict markers of `git stash pop`, and undid `git rm --cached` | It staged every path that `git status` lists. | It refuses the first two, and stages only unstaged changes. |
| `unlock` released a file that another worktree was editing | It looked at one working tree. | It also opens the one on the lock's branch. |
| After a failed first checkout, `clone` refused to resume and `submit -m` committed the deletion of every file | Git writes the index last. | A clone without an index is unfinished: `clone` resumes it, and `submit` refuses. |
| During a rolling upgrade, one of 61 submits landed and then failed in its checkout | Git was pinned to the replica that restarted. | A failed fetch or checkout is repeated at another replica. |

## Options

For `Crate[1].uasset` we could have asked the server whether such a file exists. That keeps `Tile[0-3].umap` a glob,
but the meaning of an argument would then depend on being online. Windows forbids `*` and `?` in names, so they
decide without a request.

For an unfinished clone we could have deleted the directory, which also deletes the LFS objects downloaded so far.
Resuming keeps them, and refuses if a file there differs from HEAD.

## Wrong guesses

A shallow clone with `core.autocrlf`, and adding a file outside a sparse checkout, worked as they were.

One test run hung in `git checkout` on an overloaded machine. The goroutine dump showed a race inside git-lfs 3.7.1:
its filter process subscribes to the transfer queue in a goroutine, and waits forever if the queue has ended by then.
