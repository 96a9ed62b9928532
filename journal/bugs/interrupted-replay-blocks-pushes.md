# A second partition during a replay blocked an office's pushes

**Found by** a model tester's recorded load.

**Symptom.** One push had diverged, and the next one on top of it was not replayed yet. The replica served both, and refused every push on that tip because it "would publish" the first.

**Cause.** The check reuses the plans of earlier entries only at one sequence number. After a new command it checked the journal's commits again, as the next pusher's.

**Fix.** The checks after the chain rule see only the commits that no journaled tip has, and start at the journaled tip. That also covers a rule or a purge that arrives between two partitions.

**Test.** `TestProvisionalPushIsNotJudgedByTheCommitsThatItsReplicaServes`.
