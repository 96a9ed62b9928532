# An import adopted the trunk's old version from a branch's merge

**Found by** a model tester of the operator's tools.

**Symptom.** A branch merged `main`, which then reverted one asset and moved another. The import adopted the old versions, and two users locked the moved asset.

**Cause.** The merge's older parent had the content of link 0, so the version that the merge took counted as an edit on top of the head.
A fast-forward in a second import had the same effect.

**Fix.** A branch's merge appends no link for an off-chain version of its scope that Git took without a conflict. The branch's tip decides whether it is a fork.

**Tests.** `import_ignores_an_old_trunk_version_that_a_branch_merged` and the next four scripts of `imports.txtar`.

**Rejected.** Refusing every off-chain version in a merge would report a conflict that the branch has resolved as a fork.
