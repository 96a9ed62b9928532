# A push takes the user's own delete for a carry from another scope

**Found by** the model test, seeds 4101017 and 4101007 (`harmless-refused`), also on 3b1b894. A user takes another branch's delete with `lock --take`,
switches to the trunk of another scope, locks the file there, deletes it and runs `git push`. The push is refused as work from another branch.
Nothing is lost, and the refusal offers `git causal submit --land`.

**Cause.** `listRecommittedCarries` compares the commits with the working copy's last carry, whatever its scope, and any two deletes are equal.

**Failed fix, undone.** The carry's record got a scope, and counted in another scope only with evidence of a squash. Model testers then published another user's carried delete twice:

| Evidence | What defeated it |
|---|---|
| The commits have a blob of the carry's branch | A file that the squash merged by lines has none |
| The commits change a file that differs on that branch | If the release already has the text fix, the squash has the same tree as the user's own delete |

No tree can tell those apart, and a needless refusal with a way on is the lesser bug. `TestSquashOfACarriedDelete…` guard against a repetition.

**Test.** `test/model/testdata/push-of-a-delete-that-another-scope-has-carried.steps`.
