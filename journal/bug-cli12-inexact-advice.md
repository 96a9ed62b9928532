# CLI12: advice published or unlocked other files than it named

**Found by** a model tester of working copies.

| Symptom | Cause | Fix |
|---|---|---|
| Finishing a merge committed an unfinished map | The advice was `git add --update` | It names the unmerged paths. Git continues a rebase only once other edits are staged or stashed |
| The advice after an offline `submit --keep-locks` released the lock | Fixed text | It repeats the options |
| In a subdirectory, the advised submit published a file with the same relative path | Advice prints paths from the root, and the parser prefers the current directory | That advice is relative to the current directory |
| The advice after a failed checkout copied an asset | It named only some of the files | It went with [the rewrite of updates](bug-cli1-failed-write.md) |

**Still open.** Advised `lock` and `rescue` commands, some of which the server writes, still start at the root: `TestKnownIssueAdvisedLockInASubdirectoryTakesANamesake`.
The advice after a push that lost a race omits the options.

**Tests.** `test/artist/exactadvice_test.go`.
