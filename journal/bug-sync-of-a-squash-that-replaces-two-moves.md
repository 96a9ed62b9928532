# A sync adds another scope's destination beside the trunk's (open)

**Found by** the model test, seed 7101107 (`copied-unasked`). Commit `5dbbac8` fails too.

**Symptom.** Two scopes move one asset and leave redirectors, and the trunk moves it a second time. A branch takes that second move, and squashes the other scope with `--theirs`,
which deletes the trunk's destination and adds the other one. On the trunk, `lock --sync` of the redirector then adds the other destination, and keeps the trunk's.
Nothing is lost, and the carry is not published by itself.

**Cause**, from the commands' output and from reading `PlanCarry`. The carry takes the squash's redirector and its new destination, but not its delete of the trunk's destination.
`requireDestinationDeletes` considers only the files that the carry raises, and the trunk already has both of its own moves.

**Not fixed.** No fix was tried. The carry would have to treat that delete as a part of the squash's move.

**Test.** The model's expected failure `open/sync-of-a-squash-that-replaces-two-moves`.
