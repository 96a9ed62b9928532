# The advice for an amend undid another user's amend

**Found by** a second model tester of submits.

**Symptom.** A reviewer amended a commit with a fix and pushed it. Its author amended her own version. The advised `git reset --soft`
onto the reviewer's commit deleted the fix.

**Cause.** `indexBranchCommits` took every commit with her authorship for the one that she had amended.

**Fix.** It omits a commit that another committer has rewritten. The submit is then an ordinary overlap.

**Cost.** The two amends are combined as Git combines them, so a file that only her amend removed stays.

**Test.** `TestAdviceForAnAmendKeepsTheAmendOfAnotherUser`.
