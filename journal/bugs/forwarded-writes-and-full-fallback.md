# A full replica failed queue polls, registrations and reads when its substitute stalled

**Found by** a model tester of the core, as the remainder of [CORE12](core12-paused-substitute.md).

| Symptom | Cause | Fix |
|---|---|---|
| A queue poll ended as `outcome_unknown` | It was forwarded, although it reads no Git object | It is answered locally |
| So did a branch registration | The peer committed it, so it could not be repeated | The peer returns the command, as for a lock |
| A read was refused with the name of another full replica | Any reply ended the search for a peer | A peer whose disk is full answers 507, and the next one is asked |

No forwarded request writes any more.

**Left.** A read with a body above 256 KiB still goes to one peer, and ends as `unavailable` if that one stalls.

**Tests.** `TestFullReplicaAsksAnotherPeerIfItsSubstituteIsPaused` and `TestFullReplicaSkipsAFullPeerIfItsSubstituteIsPaused`.
