# A save over a placeholder was published by a stock push, or with a move

**Found by** model testers of working copies.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `git push` replaced an asset that its user never had | Only `submit` read the record of unseen versions | The remote helper reads it too | `TestStockPushRefusesASaveOverAPlaceholder` |
| So did a submit, after `git mv` of the file | The check compared versions at one path | It pairs a deleted file with a created one | `TestSaveOverAMovedPlaceholderIsRefused` |
| `status` called a moved placeholder safe, and `lock` and `download` left it | Only HEAD's blob at the same path counted | Any asset whose content is a pointer counts | `TestMovedPlaceholderIsReportedAndReplaced` |

**Cost.** In a sparse clone, or one with such a record, a stock push lists the changes of its commits.

**Limits.** A save after a move without Git leaves no evidence, and counts as a delete and a new file. A clone without setup has neither the hook nor the helper.
