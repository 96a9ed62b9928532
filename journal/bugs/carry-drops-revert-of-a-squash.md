# A carry dropped the revert of a sidecar setting

**Found by** a model tester of sidecars, with a fuzzer (seeds 5123, 5141 and 4247).

**Symptom.** A setting was squashed into another branch and then reverted on either. `lock --sync` brought it back or kept it, without a message.

**Causes.** The base of the sidecar's merge was the version at the branch's link, which is older than the squash. Also, after a conflict the other version
was taken if its branch had ever had ours, even before it carried our link.

**Fix.** `dropsRevert` looks for a version that both sides have had since the link. If the merge from it differs, the sidecar is not taken, and the user is told.
After a conflict, only versions since the linked one supersede ours.

**Wrong guess.** The move in seed 5123 was taken for a cause. It is none.

**Cost.** One listing of the branch's changes per merge base, and a history query for each sidecar that the branch has changed. Equal content is no proof
of a squash, so two branches that toggle one setting independently also get "Not taken". In 108 seeds that toggle three settings, 32 ended so instead of 23.

**Tests.** `TestCarryReportsTheRevertOfASquashedSetting`, `TestCarryKeepsARevertOfItsBranchsOwnLink`.
