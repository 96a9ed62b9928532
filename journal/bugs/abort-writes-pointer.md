# An abort replaced a new asset with its LFS pointer

**Found by** a model tester of the client.

**Symptom.** After an unstaged `git lfs track`, a staged asset came back as three lines of text.

**Cause.** Edits were hashed under the working tree's attributes, and checked out under those of the index. Line ends could change too.

**Fix.** The abort keeps the files themselves, and puts those back.

**Test.** `TestAbortKeepsTheExactBytesOfEdits`.
