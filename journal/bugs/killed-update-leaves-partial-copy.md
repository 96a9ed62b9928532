# A killed update left a partial copy that a submit published

**Found by** a model tester of the client.

**Symptom.** In a setgid directory, `DIR/.causal-write` was a truncated asset, and landed outside Git LFS.

**Cause.** A file that must inherit from its directory is copied there under a temporary name.

**Fix.** That name is now a directory with its own ignore file, so stock Git omits it too. `O_TMPFILE` was rejected, because only Linux has it. Each such copy costs one more directory and file.

**Test.** `TestPartialCopyOfAKilledWriteIsIgnored`.
