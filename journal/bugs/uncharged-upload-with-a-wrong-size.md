# The peers kept a cut upload of any size

**Found by** a model tester of assets (assets 18).

**Cause.** An upload of a referenced id was free, whatever size it declared.

**Fix.** It is free only with the recorded size. Refusing another size would block the repair of a record whose pointer was wrong.

**Test.** `TestAnUploadUnderAReferencedIDWithAnotherSizeIsCharged`.
