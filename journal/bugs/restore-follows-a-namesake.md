# A restore wrote a version over another asset with the same file name

**Found by** the model test, seeds 4101128 and 4101071 (`copied-unasked`).

**Symptom.** `restore RESCUE Art/a.uasset --overwrite` wrote that version to the path of a different asset, and left the named file as it was.
The working tree then had one asset twice, and the other not at all. The prompt named the replaced file, but gave no other choice.

**Cause.** The restored commit deleted one file and added another with the same name, which counts as a move. In 4101128 the rescue had squashed a carry with
the user's edit. In 4101071 a carry had removed a retracted create, and the user committed its restore together with a delete. The trace followed that
move, and the check for second copies trusted the trace.

**Fix.** If the move to the version's path kept the file name, the trace ends elsewhere, and `HEAD` has an asset at the version's path, `restore` asks
which file gets the version. Different GUIDs still rule the question out.

**Tests.** The model's scripts `restore-of-a-namesake-of-a-deleted-file` and `restore-of-a-retracted-namesake`.

**Limits.** The trace still follows the false move, so the prompt for `--overwrite` comes before this question if the lock has yet to take an edit.
Without a file at the version's path, the only warning is that prompt.
