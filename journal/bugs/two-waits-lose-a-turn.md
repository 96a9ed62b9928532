# Two waits in one working copy lost a turn

**Found by** a model tester of the client.

**Symptom.** When the holder submitted both files at once, one wait ended with "another program moved HEAD away", and the next user got that file.

**Cause.** Both waits synced at the same time, and a failed sync left the queue.

**Fix.** A wait holds a file lock of the working copy during its turn. It also repeats the turn, up to five times, if any other command has moved HEAD. Repeating alone was rejected: two syncs at once can each replace the private branch without the other's carry.

**Test.** `TestTwoWaitsOfOneWorkingCopyBothGetTheirTurn`. No test covers the repetition after another command.
