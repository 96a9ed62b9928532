# A submit found nothing to do, although the branch lacked its commit

**Found by** a model tester of the core's fixes. Bob's submit was refused because only Carol's provisional push had his commit.
Her push diverged. His advised second submit printed "Nothing to submit", and main lacked his file.

**Cause.** The refused submit had fetched the provisional tip, and the second one took its base from that remote-tracking ref.

**Fix.** If a submit is empty and the server's tip differs from the remote-tracking ref, it fetches and plans again.
If the base is still only in a provisional tip, it prints a notice and exits with 0.

**Cost and limits.** An empty submit fetches when the branch has moved. `status` still trusts the remote-tracking ref until a fetch.

**Test.** `TestSubmitLandsACommitThatOnlyADivergedPushHadAddedToTheTrackingRef`.

**Failed attempt.** Planning again unconditionally pushed the commits that a restore had lost, which only `resend` may do. A branch with missing work is now left alone.
With `core.logAllRefUpdates=false` it also undid a forced push, so such a clone verifies only main (`TestEmptySubmitWithoutReflogsDoesNotUndoAForcedPush`).

## The remaining cases

**Symptom.** While the office was still cut off, the second submit exited with 0. Without reflogs, so did one on a side branch after the reconnection.
With reflogs, that one blamed a forced push, and its first advice dropped the commit.

**Fix.** An empty submit is refused if the user's commit is in neither the committed tip nor a push of this clone. The client's fetch always writes a reflog, so the exception
for clones without one is gone. A commit counts as removed by force only if the server says that this branch has had it.

**Limit.** Commits of other users needed [a further fix](submit-of-other-users-commits-diverges.md).

**Tests.** The first one above now expects the refusal. `TestSubmitWithoutReflogsLandsACommitThatOnlyADivergedPushHadAddedToASideBranch`,
`TestEmptySubmitInACutOffOfficeSucceedsAfterAnOwnOrAPulledProvisionalPush`.
