# A commit has exactly what was planned

## Problem

`submit -m` scanned, ran its guards, hashed the files, read the index again, and committed whatever then differed from the `HEAD` of its start.
Hashing takes seconds for a large asset. Anything that happened meanwhile went into the commit unchecked: [the symptoms](bugs/submit-beside-another-command.md).

## Decision

`checkout.PlanCommit` computes the commit's files from the index that was read before the scan, and from the selected files. It stages nothing.
`CommitChanges` commits exactly those, after one check under Git's locks: the branch, its commit, the staged changes and the unfinished operation are the plan's.

| Question | Option | Verdict |
|---|---|---|
| A file is saved between the scan and its hash | Refuse | A log that a running editor appends to would block every submit |
| | Take the new content, and repeat the guards that read content | Chosen. A file that vanishes, appears or returns to its staged version is refused, also if Git restores it after the hash |
| Hooks | Run each with `git hook run`, and write the commit in process | Repeats Git's handling of squashes, rerere, autostashes and `commit.cleanup` |
| | Check the result of `git commit` only | The bad commit would stay on the branch, and the next submit would push it |
| | Hold the index lock, and commit a temporary index, as `git commit PATHS` does | Chosen. The result is checked as well, and a hook's edits are copied to the real index |
| A hook changes the commit | Stop at any change | A formatter would make every submit take two commands |
| | Stop at the delete of an edited file, or a path outside the selection | Chosen |
| Sparse settings | Compare them | Not needed: they change no staged version, and a file that they remove from disk is a vanished file |

The other committing commands build their commits in the object database, and `applyWrite` already compares `HEAD` and the index under the same locks.
The test runs `merge` too. It found nothing there.

## Cost

No further process. One more in-memory edit of the index, and two comparisons with `HEAD`. With hooks, a kill during a hook leaves `index.lock`, as `git commit --all` does.

## Test

`TestServerGainsOnlyChosenChangesWhateverRunsBesideACommand`. `-interference-steps 20 -interference-seed N` covers more steps.
