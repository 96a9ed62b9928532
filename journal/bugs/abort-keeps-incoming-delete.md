# `abort` kept the other side's delete

**Found by** the model test, at seed 3101065 with 120 steps (`sidecar-separated`).

**Symptom.** A merge conflicts at an asset that the other side has moved or deleted. After the advised `git causal rescue`, or `git rm`,
`git causal abort` left the asset's delete staged. It restored the sidecar and removed the move's destination.

**Cause.** A staged incoming version is a resolution and no edit, but `findEditBase` excluded an absent one. That exclusion is needed
for a user's delete of a file that only this side has, which is no conflict.

**Fix.** The abort discards a delete that resolves a conflict with the incoming side, unless it is the source of the user's own move.

**Tests.** `TestAbortRestoresAFileWhoseConflictWasResolvedWithTheIncomingDelete` fails without the fix.
`TestAbortKeepsAMoveOfAFileThatConflictsWithADelete` covers the exception.

**Wrong guess.** A script with an unpushed edit passed, because the advice then aborts before it rescues.
