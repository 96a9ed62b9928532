# CLI12: advice published or unlocked other files than it named

**Found by** a model tester of working copies.

| Symptom | Cause | Fix |
|---|---|---|
| Finishing a merge committed an unfinished map | The advice was `git add --update` | It names the unmerged paths. Git continues a rebase only once other edits are staged or stashed |
| The advice after an offline `submit --keep-locks` released the lock | Fixed text | It repeats the options |
| In a subdirectory, the advised submit published a file with the same relative path | Advice prints paths from the root, and the parser prefers the current directory | That advice is relative to the current directory |
| The advice after a failed checkout copied an asset | It named only some of the files | It went with [the rewrite of updates](cli1-failed-write.md) |
| In a subdirectory, an advised `lock` or `rescue` acted on a file with the same relative path | The server writes some advice, and does not know the directory | Such a command refuses an argument that names two files, and prints both spellings |
| The advice after a push that lost a race omitted the options | Fixed text | It repeats the options |

If a submit needed `git causal merge` first, that command's advice omitted `--keep-locks`. A failed submit now records the option for
its branch, until the next submit.

**Tests.** `test/artist/exactadvice_test.go`.
