# SUB2: a submitted delete of a renamed file was discarded

**Found by** a model tester of the chain rule.

**Symptom.** One user renamed a file or its directory, and another's submit that deleted it was acknowledged. The file stayed.

**Cause.** "Absent at that path" counted as "already deleted". The guard for half of a move applied only to commits with other
changes.

**Fix.** An identical change is an overlap. `git causal` then merges with rename detection, and deletes the file or reports the
conflict.

**Cost.** Two users who delete one file make the second pull or retry.

**Test.** `TestSubmittedDeleteOfARenamedFileIsRefused`.
