# After `recover`, `member remove` gave up a survivor's only copy

**Found by** a model tester of the operator's tools.

**Symptom.** The survivor was still down, and its removal exited with 0 without `--skip-lost`.

**Cause.** Searches omit a learner that is down, and each survivor is a learner until it joins.

**Fix.** A removal counts its own target as silent, unless that was added and has never caught up.

**Rejected.** Counting such a learner in every search: a lost machine would keep the new voters from catching up, and without a majority it cannot be removed. So a download still says that no replica has the object.

**Tests.** `TestRemovalOfALearnerThatIsDownKeepsItsOnlyCopy`.
