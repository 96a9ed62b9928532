# A text edit was lost in a rename to a lockable path

**Found by** a model tester of the client.

**Symptom.** One user edited a text file, and another renamed it to a path that needs locks. The later submit or merge succeeded without the edit.

**Cause.** Git applied the edit at the new path, and the plan reset that path to its chain's version. Nothing looked at the old path.

**Fix.** The plan lists the mergeable files whose edit Git moved. If it also replaces the rename's destination, the client reports a conflict at the old path. A merge that Git has already committed keeps the file there.

**Wrong guess.** `git diff-tree --find-renames` seemed to pair files as a merge does. A merge considers only the edited sources, so with two similar deletes the edit was still lost,
as a model tester of the fix found. The edit now counts as kept only if its destination is known, has changed, and is not replaced.

That gave a false conflict where a squash had already put the edit at the destination, which now counts too (`TestMergeAfterASquashAcceptsTheTrunksLaterChanges`).

**Two more forms,** from a model tester of plain work. After a rebased submit only the client knows the base that has the file, so it adds that conflict itself. And a submit's
delete of the renamed file was discarded, because Git reports it only at the new path. That submit now stops, and the merge says that it adds the new file.

**Tests.** `TestEditOfARebasedSubmitConflictsWithItsRenameToALockablePath`, `TestSubmitStopsAtADeleteOfATextFileThatWasRenamedToALockablePath`,
`TestEditOfATextFileConflictsWithItsRenameToALockablePath`, `TestSubmitStopsAtAnEditOfOneOfTwoSimilarDeletedSidecars`.
