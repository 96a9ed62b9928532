# A push takes the user's own delete for a carry from another scope

**Found by** the model test, seed 4101017 (`harmless-refused`), also on 3b1b894. A user takes another branch's delete with `lock --take`,
switches to the trunk of another scope, locks the file there, deletes it and runs `git push`. The push is refused as work from another branch.
Nothing is lost, and the refusal offers `git causal submit --land`.

**Probable cause.** `listRecommittedCarries` compares the commits with the working copy's last carry, whatever its scope, and any two deletes are equal.

**State.** Open; no fix was tried. The carry's record has no scope, and ignoring all deletes would let a squash publish a carried one.

**Test.** `test/model/testdata/open/push-of-a-delete-that-another-scope-has-carried.steps`.
