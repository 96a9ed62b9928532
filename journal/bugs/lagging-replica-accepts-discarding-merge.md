# A lagging replica accepted a merge that discards the head

**Found by** a model tester's comparison of a lagging replica with the leader.

**Symptom.** A cherry-pick made a release's version of an asset the head. A replica that lacked it accepted a merge of that release which kept the old version.

**Cause.** A merge that keeps the head of its view required no record.

**Fix.** It requires the record of each file that a parent from another scope has changed since its fork, if it drops that version. Requiring every file
with an off-chain parent was rejected: that is each file which the trunk has changed since the fork, and other users' locks would keep the merge from committing.

**Test.** `TestWriteOnAnOldViewGetsTheAnswerOfACurrentOne`.
