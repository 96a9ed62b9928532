# One office's slow link stopped the trunk in every office

**Found by** a model tester of the core, as a cost of [the longer pause](large-replay-outlasts-its-pause.md).

**Symptom.** While a provisional push of 50,000 files was replayed over 10 Mbit/s, submits in another office waited for up to 28 s.

**Cause.** Each attempt replicated the whole pack again, so the transfer was inside the pause, and set its length.

**Fix.** A later attempt names the tips that an earlier one replicated as commits that the peers have. The slowest submit of that case fell from 35 s to 9 s, on a loaded machine.

**Left.** Submits still wait while such a push is evaluated.

**Test.** `TestReplaySendsItsObjectsOnceDespiteAConflict`.
