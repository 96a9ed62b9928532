# A restore wrote 1,024 bytes of a version from before Git LFS

**Found by** a model tester of the client.

**Symptom.** With Git LFS 3.3 and a placeholder on disk, `restore` reported success, and `submit` published the truncated asset.

**Cause.** `git hash-object --path` ran the clean filter, which takes the size from the file at that path.

**Fix.** The LFS store hashes the blob itself. With LFS extensions, `git lfs clean` gets the path of the temporary file.

**Test.** `TestConversionToLFSKeepsAllBytesBesideASmallWorkingFile`.
