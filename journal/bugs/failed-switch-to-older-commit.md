# A submit published the files of a failed switch to an older commit

**Found by** a model tester of working copies.

**Symptom.** `git switch --detach` failed halfway. `submit -m` published the older versions that it had written.

**Cause.** `ListLeftovers` compared only the tips of refs.

**Rejected.** Comparing history in every submit would question each setting that a user puts back, and slow every submit.

**Fix.** A checkout that stops at a file leaves it missing or truncated. With that evidence, the 2,000 newest commits are compared too.

**Cost.** That comparison, and one more question if an edit restores an older version beside an unstaged delete.

**Still open.** The user repairs only that file, or Git is killed between two files: `TestKnownIssueSubmitPublishesAPartlyRepairedCheckoutOfAnOlderCommit`.

**Test.** `TestSubmitRefusesAFailedCheckoutOfAnOlderCommit`.
