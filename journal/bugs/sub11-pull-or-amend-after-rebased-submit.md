# SUB11: a pull or an amend after a rebased submit lost a change

**Found by** a model that tried scenarios on a prototype of the submit rules.

**Symptom.** After the server had rebased a stock submit, `git pull` brought back a change that had been reverted, and the next
push published that. And a submit of the amended commit printed "Submitted" while the removed file stayed.

**Cause.** The clone has the original and the branch has the copy, and stock Git does not connect them.

**Fix.** No refusal of a submit advises a merge by `git pull`. `refuseLostReverts` refuses a new merge that has Git's own result
where the exact merge differs, unless a later commit corrects it or the push has `-o overwrite`. `git causal merge` corrects such
a merge. The state records the parents and author date of each rebased commit, which an amend keeps, and the refusal advises `git
reset --soft` to the original. Where the exact merge would conflict, as after a further edit of the reverted line, the user
corrects the file or confirms with `-o overwrite`. The server cannot tell a deliberate resolution that equals Git's result, so
that needs the option too.

**Cost.** A push with a merge looks up the copies of each new commit.

**Test.** `TestPullThatDropsTheRevertOfASubmitIsRefusedAndCorrected`, `TestAmendOfASubmittedCommitLandsByTheAdvice` and
`TestAmendThatSharesNoFileWithItsSubmittedCommitCanKeepBoth`.

**Failed attempts and wrong guesses.** The client first searched its reflog for an amend before every submit.
`TestSubmitThatTheServerRebasesReadsNoBranchReflog` forbids that, so the server detects the amend and the client searches only
after a refusal.
