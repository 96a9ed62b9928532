# A submit dropped or misplaced an edit of a deleted asset's sidecar

**Found by** a model tester of the client.

**Symptom.** The submit printed "Submitted", and the edit was only in the reflog. If a new asset had a similar `.meta`, the edit landed in that one.

**Causes.** A sidecar goes with its deleted asset, which empties a cherry-picked commit. A cherry-pick's plan also lacked the owner of the similar sidecar, so it did not correct Git's false rename.

**Fix.** The plan includes those owners, and such a cherry-pick conflicts. The advised merge deletes the sidecar, and keeps the commit in the history.

**Regression.** With the owners in the plan, a true rename in a commit of its own counted as a false one, and lost another user's edit. A model tester of the fix found that.
A rename between equal GUIDs now keeps Git's result, and a cherry-picked delete of an edited sidecar conflicts too.

**Tests.** `TestSubmitStopsAtAnEditOfTheSidecarOfADeletedAsset`, `TestEditOfASidecarFollowsAMoveThatTakesTwoCommits`.
