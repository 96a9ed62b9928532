# Buttons of the page did something else than they said

**Found by** a model tester of the pages, in Chromium.

| It showed as | Cause | Fix |
|---|---|---|
| **Put mine back** returned one of two files | The page passed the paths of the command, and a rescue can take more | `rescue --json` has the paths that its text advises, and the card names them |
| Two buttons read **Wait in line**, and one published another asset | Every remedy with `--wait` got that label | Only one without a further choice does |
| A refused retract was a green "Done" | The page ignored the exit code if the JSON had no `code` | A nonzero exit code is a failure, with the reasons of `kept` |
| A double click locked and unlocked | The button changes under the pointer | The second click is ignored |

**Tests.** Those of `test/artistpage/remedy_test.go`.
