# A rename without evidence is two files (open)

**Found by** a model tester who read the journal's known limits. A second model checked the argument.

**Symptom.** Two users rename one asset to different names and change its bytes. Both pushes are accepted, and `main` has both files.

**Why no fix exists.** With no equal bytes, file name, GUID or redirector, such a commit is identical to one that deletes an asset and adds an unrelated one.
Taking each such pair for a move would tie unrelated files together and refuse harmless work. [moves.md](../moves.md) has the designs.

**Test.** `TestKnownIssueRenamesWithoutEvidenceForkAnAsset`.
