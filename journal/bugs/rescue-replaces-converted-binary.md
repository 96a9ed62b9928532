# A rescue lost the exact bytes of a binary that stock Git had committed

**Found by** a model tester of the client.

**Symptom.** Under `*.asset eol=lf`, the rescue branch had only the converted blob, and the working file was replaced.

**Cause.** The rescue stored only files with an uncommitted change, and this one looked clean.

**Fix.** The inventory stores the bytes of a binary whose committed version is converted, and the rescue includes those files.

**Test.** `TestRescueSavesEveryByteOfABinaryFileThatStockGitHasConverted`.
