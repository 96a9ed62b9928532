# A move of a directory's only file made a submit fail

**Found by** the model test, seed 6100084 (`harmless-refused`). A regression of [the check for moved directories](submit-ignores-directory-move.md).

**Symptom.** One user moved the only asset out of a directory, and another added a file to it. The later submit was refused until a merge.

**Cause.** One moved file sufficed for a directory that was gone to count as moved.

**Fix.** A submit needs two moved files, not counting their sidecars, or a path whose spelling alone has changed. The replay of provisional work is unchanged.

**Limit.** If a directory with one file was really renamed, a concurrent new file stays at the old path without a message.

**Test.** `TestSubmitAcceptsANewFileInADirectoryWhoseOnlyFileWasMoved`. Two tests of the refusal now move a directory with two files.
