# A submit left out the update of a shallow submodule

**Found by** a model tester of the client's fixes.

**Symptom.** After `git submodule update --remote --depth 1`, `submit -m` omitted the submodule, with a notice.

**Cause.** A shallow history cannot show that the new commit descends from the recorded one.

**Fix.** In a shallow submodule, the recorded commit in its own reflog serves as that evidence.

**Rejected.** Staging every named submodule: a shell's `*` names stale ones too.

**Test.** `TestSubmitCommitsTheUpdateOfAShallowSubmodule`.
