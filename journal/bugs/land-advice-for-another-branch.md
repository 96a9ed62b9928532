# The advice to publish a carry did not do the refused push

**Found by** a model tester of the client's latest fixes.

**Symptom.** For `git push origin feature:main`, it submitted to `feature`, and `main` got nothing. For `HEAD~:main`, it submitted HEAD.

**Cause.** It advised `submit --land`, which publishes HEAD to the branch of the same name. Both choices had that fault for `HEAD:main` from another branch.

**Fix.** Unless the push is of HEAD to its own branch, both choices push a commit id to the refused ref. `-c causal.land=true` allows the carry.

**Rejected.** `GIT_CAUSAL_SKIP_HOOKS` would also skip the check for saves over placeholders.

**Test.** `TestAdviceToPublishACarryDoesTheRefusedPush`.
