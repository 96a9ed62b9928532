# A restore created another branch's new asset at a second path

**Found by** the model test, seed 5100253.

**Symptom.** `main` had renamed a directory, to which `props` added a file. A stock merge suggested the new directory for it. The user ran the advised `rescue`, `abort` and `restore`,
which created the file at the suggested path. The next merge of `props` left it at both.

**Cause.** For a rescued path that no commit has, the trace looked for the file only among the ancestors of the rescue commit. The incoming branch is not one of them.

**Fix.** `findRelocatedOrigin` also searches the other branches for the same bytes and file name. If the chain of that path has the version, the restore goes there.
An unpushed file that Git relocated in a rebase is on no chain, and still goes to the suggested path.

**Not covered.** A file that was edited at the suggested path before the rescue, or that only another scope has.

**Test.** The model script `restore-of-an-incoming-file-from-a-directory-conflict`.
