# Two holders waited for each other's file forever

**Found by** a model tester of the core. Alice held `harbor` and ran `lock --wait dock`. Bob held `dock` and ran `lock --wait harbor`.

**Cause.** Tickets order the waiters, and nothing compared them with the holders.

**Fix.** After a new wait has committed, the replica follows the holders of its files through the files that they wait for. If that leads back to
the caller, the wait leaves its queues and is refused as `conflict`, with the lock to release. Checking after the commit lets the later of two
concurrent waits see the earlier. Both can be refused if each sees the other.

**Cost.** One scan of the scope's queues per new wait for a held file. A renewal has none.

**Left.** A cycle is not found if one of its steps is a position in the queue of a free file, or if it spans scopes.

**Test.** `TestWaitThatClosesACycleOfHoldersIsRefused`, which replaces the expected failure.
The fault checker first accepted any such refusal, which a model reviewer called weaker. It now requires a lock of that user for which another has waited.
