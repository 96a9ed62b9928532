# A large replay never finished beside a busy trunk

**Found by** a model tester of the core, with a provisional push of 50,000 files and one submit a second in another office.

**Cause.** A [pause](stall3-starved-replay-and-retract.md) lasted 3 s, and one attempt took longer.

**Fix.** A pause may last three times as long as the previous attempt, up to a minute. It still ends with the request. After its first 3 s it also ends
when the requester is unreachable, since a partition does not end the call.

**Cost.** Submits to that branch wait for up to two attempts of such a replay.

**Left.** A replay whose attempts take over 30 s can still starve. Staging it and merging in the final command, as a large submit does, would remove the limit, and was not tried.

**Test.** `TestPauseOutlastsAReplayWhoseAttemptsAreSlow`.
