# A provisional branch without commits silently became another scope's branch

**Found by** a model tester of the core.

**Symptom.** A release's branch was submitted without a commit in a cut-off office, while the majority created that name in `default`. There was no notice.

**Cause.** The replay found the tip landed before it compared the scopes.

**Fix.** A creation diverges if its client named a scope and the branch exists in another. An inferred scope is no evidence:
the same user may have pushed the branch through the majority with `-o scope`.

**Test.** `TestCreationWithoutCommitsDivergesIfAnotherScopeHasTakenItsName`.
