# A merge gave an asset the GUID or the settings of an unrelated one

**Found by** a model tester of workflows. One user deleted a script and added another, and a second renamed the first: it got the new script's GUID. An edit of a deleted texture's settings went into a new material.

**Cause.** Sidecars of one type differ only in the GUID, so Git takes any delete and any add for a rename.

**Fix.** `MergeCommits`, which every merge and replay of the client uses, hides from Git each new sidecar that lacks the GUID of a deleted one which the other side has changed, and adds it to the result.

**Rejected.** Turning rename detection off loses the merge of a moved script's edit. A merge of sidecars in Go would have to repeat each kind of Git's rename conflicts.

**Cost.** Two comparisons of trees per merge. Only a merge with such a deleted sidecar reads any.

**Limit.** Git can still confuse two such sidecars if one of them was moved and edited. The other then has a conflict.

**Tests.** `TestMergeGivesARenamedAssetNoGUIDOfANewOne`, `TestMergeAppliesASidecarsEditOnlyToTheAssetWithItsGUID`.
