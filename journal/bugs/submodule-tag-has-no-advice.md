# A submit of a submodule's tag had no working advice

**Found by** a model tester of the client's fixes.

**Symptom.** With `submodule.recurse`, a tag outside all branches was refused as unpushed, and the advised push failed on a detached `HEAD`.

**Cause.** Like Git's check, the submit's counts only remote-tracking branches. A local tag does not show that the server has it.

**Fix.** The refusal names that cause, and also advises `-c push.recurseSubmodules=no`.

**Test.** `TestSubmitAdvisesHowToRecordASubmoduleTagOutsideItsBranches`.
