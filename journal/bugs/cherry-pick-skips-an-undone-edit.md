# A cherry-pick skipped an edit that a later version had undone

**Found by** the model test (`change-ignored`). `git cherry-pick` succeeded and left the file unchanged, although the branch's version lacked the picked edit.

**Cause.** The merge driver keeps the later link. That is right for a merge and a rebase. But a later link can be a restore of an older version, or follow a delete,
and a cherry-pick asks for that very edit.

**Fix.** Outside a merge and a rebase, the driver reads the chain before it keeps the current version. It reports a conflict if a delete or a repeated earlier
version has undone the incoming edit. That costs one request for each such file. A later edit that builds on the picked one is still kept without a conflict.

**Tests.** `TestCherryPickConflictsOnlyIfTheLaterVersionLacksThePickedEdit`, and the model's script `pick-of-an-edit-that-a-restore-replaced`.

**Limit.** A link does not record an overwrite. If a user replaced the edit with bytes that the chain never had, they count as an edit of it, and the cherry-pick keeps them.
An uncommitted `restore` followed by a save leaves the same chain as an edit, so no rule can tell them apart. The driver therefore names each file whose later version it keeps.
A conflict for every such file was rejected, since it would stop each pick of an edit that later ones build on.
