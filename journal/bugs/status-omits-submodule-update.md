# A submit published a submodule commit that `status` omitted

**Found by** a model tester of the client.

**Symptom.** Neither command named the submodule. Its commit was unpushed, so colleagues' `git submodule update` failed.

**Cause.** Only `submit` looked for unstaged changes of submodules.

**Fix.** Both use one predicate, and `submit` names what it records. With a `.gitmodules`, that costs `status` one `git diff-files`. The refusal of an unpushed commit still follows `push.recurseSubmodules`, as in Git: it also stops a commit that only a tag has.

**Test.** `TestStatusListsTheSubmoduleUpdateThatASubmitRecords`.
