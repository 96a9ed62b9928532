# A submit omitted a named file whose directory had replaced a file

**Found by** a model tester of plain work.

**Cause.** The delete of that file was not selected. Putting it back in the temporary index removed the directory's entries.

**Fix.** The submit is refused, and its advice adds the path.

**Test.** `TestSubmitOfAFileInADirectoryNeedsTheDeleteOfTheFileThatItReplaced`.
