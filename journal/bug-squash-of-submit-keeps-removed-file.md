# A squash of submitted commits keeps a file that it removed (open)

**Found by** a second model tester of submits.

**Symptom.** Two commits land as copies. The user squashes them without a file of the second. After two advised commands the submit
is accepted, and the file stays.

**Cause.** The squash has the authorship of the first commit, so `refuseAmendedSubmit` advises a reset onto that one.

**Why it is open.** Only equal content distinguishes the squash from an amend of the first commit alone, and that is no proof. After a
wrong guess, the advice would delete the second commit's changes from the branch.

**Test.** `TestKnownIssueSquashOfSubmittedCommitsKeepsARemovedFile`.
