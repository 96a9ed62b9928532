# A change of a directory's letter case emptied a sparse checkout, or was merged in part

**Found by** model testers of clients, on a case-sensitive file system.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| After another user's `git mv Maps maps`, a submit removed all files of a clone with `--dir Maps` | The cone has only the old spelling | An update first adds the spellings that its target introduces | `TestSparseCheckoutFollowsARespellingOfItsDirectory` |
| The renaming user's files were left outside the cone | The new spelling did not count as a new directory | A submit adds the spellings that it introduces | The same |
| A merge left an asset with a later edit in `Maps`, and moved the rest | The new spelling was kept only if Git's result had both | It is also kept if Git has detected the rename | `TestMergeAppliesARespellingToAnAssetWithALaterEdit` |

**Cost.** One more Git process in each update and submit of a sparse checkout.

**Failed attempt.** Comparing exact paths in `KeepNewDirectories` changed nothing, because a respelled file does not count as added.

**Still open.** Stock `git pull` does not extend the cone. A submit from before the rename [is refused](submit-ignores-directory-move.md). A refusal of two spellings of a directory was not tried: it would also refuse repositories that have both on purpose.
