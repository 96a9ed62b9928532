# A merge dropped a reverted setting after a squash across a move

**Found by** a model tester of sidecars, with a fuzzer (seed 5112).

**Symptom.** One branch moved an asset and squashed the trunk's setting. The trunk carried the move and reverted the setting. The first branch
changed the next line, and `git causal merge` brought the setting back.

**Cause.** The search for a shared version stopped if the other side had ever had this side's final version. Here it had that one before the squash, and the reverted one after it.
A shared version was also ignored if it was found by following a rename.

**Fix.** `findSharedVersion` accepts a version that the other side had later than the final one. `mergeFromSharedVersion` merges a renamed file from it.

**Wrong guess.** The second cause was fixed first, and the seed still failed.

**Test.** `TestRevertOfASettingConflictsAfterASquashAcrossAMove`.
