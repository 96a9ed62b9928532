# A squash of submitted commits kept a file that it removed

**Found by** a second model tester of submits.

**Symptom.** Two commits landed as copies. The user squashed them without a file of the second. After two advised commands the submit
was accepted, and the file stayed.

**Cause.** The squash has the authorship of the first commit, so `refuseAmendedSubmit` advised a reset onto that one.

**Fix.** `compareLaterCommits` follows the authorship records to the submitter's later commits on the branch. If the submit lacks one
of their file versions, the refusal names the file and prints two resets: one keeps those commits, and one replaces them.

**Rejected.** Choosing for the user. Only equal content distinguishes the squash from an amend of the first commit alone, and after a
wrong guess the advice would delete the second commit's changes.

**Cost.** That refusal reads the commits that the branch has gained.

**Tests.** `TestSquashOfRebasedCommitsRemovesAFileByTheAdvice`, and the same for fast-forwarded and provisionally rebased commits.
