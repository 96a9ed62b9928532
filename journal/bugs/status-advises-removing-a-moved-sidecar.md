# `status` advises removing the sidecar of an unstaged move

**Found by** the model test, seed 7101011 (`sidecar-separated`). It also fails at `5dbbac8`. Open.

**Symptom.** A user moves an asset on one branch, switches to a branch of another scope, and makes the same move without staging it, with new bytes. `status` takes only the moved sidecar for the leftover of an interrupted switch. Its first advice deletes that sidecar and does not restore the old one, so the asset has none in the working tree. Commits still have it. The second advice confirms the change.

**Cause.** The sidecar equals the other branch's version, as in [an unstaged move back](move-back-counts-as-an-interrupted-switch.md), but the asset does not. `listUnchosenChanges` exempts only a missing sidecar whose asset the user has deleted, and not an added one whose asset the user has added.

**Fix.** None was attempted. The same exemption could apply to an added sidecar, but an interrupted switch can also leave one beside a file that the user then saves.

**Test.** `test/model/testdata/status-of-a-move-that-another-branch-also-has.steps` passes since [the search for other commits' versions was removed](../chosen-landings.md).
