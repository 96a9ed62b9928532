# A submit outside the cone bypassed Git LFS

**Found by** a model tester of clients. With Git 2.39, a new `Audio/New.wav` was committed as a plain blob, although the omitted `Audio/.gitattributes` tracks it. Other clones then showed it as modified.

**Cause.** That Git reads no attributes from the index outside the cone.

**Fix.** `StageFiles` first checks out the omitted attributes files that apply.

**Failed attempt.** Staging with `core.sparseCheckout=false` stored the pointer, but the next `git status`, again without the attributes, called the file modified.

**Test.** `TestSubmitAppliesAttributesFromOutsideTheCone`.
