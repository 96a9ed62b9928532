# After a restore, the user who had landed an absent user's branch could neither resend nor submit

**Found by** a tester of the client's changes. It was a regression of the fix in [resend-forgets-landing.md](resend-forgets-landing.md).

**Symptom.** Bob landed alice's two versions of an asset from a partial clone, and a restore lost them. `resend` refused, the advised `--all`
failed in `git merge-tree`, and each `submit` said that it "may or may not have arrived".

**Cause.** His clone never downloaded the blob of her draft. `--all` omitted that commit, and then needed the blob as the base of the next one.

**Fix.** `--all` omits only the absent older version, as it does for a lost LFS object, and names the file. A commit is still omitted as a whole
if the last version of its file is absent too. After a restore, a failed push that needs an absent blob names the file and advises `resend`.

**Cost.** Her later `resend` sends her branch without that draft, which stays in her clone.

**Rejected.** Sending his later commits without hers: that drops the landing from his branch, or needs a second kept state. It was not built.

**Test.** `TestResendOfAllRepeatsALandingWithoutADraftThatTheCloneLacks`.
