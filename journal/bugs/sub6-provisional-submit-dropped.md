# SUB6: a provisional submit vanished with another user's diverged push

**Found by** a model tester of objects and replays.

**Symptom.** Two users in a cut-off office made the same fix. The first push diverged for another file, and the second was on no
ref, although the state called it landed.

**Cause.** The rebase dropped a commit whose change the provisional tip had, and journaled an empty update that listed it.

**Fix.** The replica refuses that submit, and advises no pull, which would drop the commit too. `git causal` refuses as well when
only some lines are shared (`FindSharedChange`). The replay of an entry with fewer commits than it lists records none of them as
landed.

**Cost.** The second user waits for the majority, or pulls and relies on the first push.

**Test.** `TestCutOffReplicaTakesNoEqualContentForALandedSubmit` and `TestSubmitInACutOffOfficeMergesLinesButDropsNoEqualChange`.

**Failed attempts and wrong guesses.** The second test first failed with the fix in place. The guess was that the client rebuilds
on the provisional tip, but a stale reply names the committed one, so it never fetched, and relayed the advice to pull. It now
fetches after a stale reply.
