# A removed replica kept provisional pushes without a word

**Found by** a model tester of the core.

**Symptom.** A replica that was removed while cut off took provisional pushes. After the reconnection its log did not mention them, and it told
its users that it "has not yet caught up" and to "try again shortly".

**Cause.** The replay loop only waits for a majority, and the refusal of an unready replica had no case for a removal.

**Fix.** Once it knows of its removal, the replica logs each push with its user, ref and revision, at once and every 10 minutes. `/healthz` and `/readyz` say that
it has such pushes. Every client request is refused with the removal and the advice to push again elsewhere. It already took no further push.

**Wrong guess.** A first version changed only the text for an unready replica. A removed one counts as caught up until the others have stored its
removal, and the test then saw a fetch succeed in 2 of 10 runs.

**Rejected.** Handing the entries to a member: `member remove` ends the trust in that key, and an entry names its own author and token.

**Left.** A replica that never reconnects cannot know. `member remove` tells the admin to keep its `provisional` directory.

**Test.** `TestRemovedReplicaReportsItsProvisionalPushes`, also across a restart. It follows the admin's and the user's advice until `main` has the commit.
