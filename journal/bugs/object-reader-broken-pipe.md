# Reads failed with a broken pipe after `git cat-file` had exited

**Found by** the model test, seed 4101032 (`crash`): `rescue` ended with `request blob ...: write |1: broken pipe`. Three replays passed.

**Cause.** The object reader restarted its process only if that ended before the header of a reply. Two other exits give this message, and both are reproduced:
a signal between two requests, and a corrupt object, on which Git exits after the header. Some callers ignore a failed read, so the next read reported the error.

Which of them ended the seed's process is unknown. A corrupt object would probably have failed the replays too, and [other Git processes were killed](test-process-killed.md) on that machine in the same hour.

**Fix.** The reader starts a new process after an incomplete reply, or if the request cannot be written. Its errors include Git's exit status or signal.

**Tests.** `TestObjectReaderRestartsAKilledProcess` and `TestObjectReaderContinuesAfterATruncatedObject`.

**Wrong guess.** A failed download in a partial clone ends the process before the header, which was already handled.
