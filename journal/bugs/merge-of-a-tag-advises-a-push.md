# `git causal merge TAG` advised a push that changed nothing

**Found by** a model tester of workflows.

**Cause.** Anything but a full commit id counted as a branch. With an unpushed merge on the branch, the command even succeeded without merging.

**Fix.** For a tag or an abbreviated id, it prints the merge of the full id.

**Test.** `TestMergeOfATagOrAnAbbreviatedIDAdvisesTheFullID`.
