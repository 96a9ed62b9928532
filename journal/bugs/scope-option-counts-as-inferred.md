# The replay took the push option `scope` for an inferred scope

**Found by** a model tester of the core.

**Symptom.** A provisional creation with `-o scope=release` and no commit silently became another office's branch of that name in `default`.
A diverged creation with `-o scope=default` got advice that named no scope.

**Cause.** Both checks read only `Entry.ScopeSequence`, which is zero for the option `parent-scope` alone.

**Fix.** They also read `Entry.Scope`.

**Test.** `TestCreationWithTheOptionScopeDivergesWithThatScope`.
