# A file and a directory that differ only in letter case both landed

**Found by** a model tester of the core: `rock.bin` and `ROCK.BIN/part.bin` both reached `main`. No case-insensitive checkout was run.

**Cause.** `checkClash` compares only the keys of files.

**Fix.** `checkDirectoryClashes` looks up each new path and its parent directories both as a file and as a directory. It covers text
files too, because one can displace a directory of assets. A clash that the trunk or a parent has is tolerated, and so is any in an import.

**Cost.** One tree lookup per new file, and two per directory above one. A text file `BUILD` can no longer be added beside `build/`.

**Limits.** A lock and a preview do not see the clash, and an import does not report it.

**Tests.** `TestFileBesideADirectoryWithItsKeyIsRefused`, `TestRebasedSubmitIsRefusedIfTheBranchHasADirectoryWithTheKeyOfItsFile`.

**Regression.** A model tester of the fix found that a clash in a root commit was refused even after a rename, and that `git reset ROOT~` cannot work.
A clash that the pushed tip lacks is accepted: `TestHistoryWithACorrectedDirectoryClashIsAccepted`. For a root commit, the advice is `git update-ref -d HEAD`: `TestAdviceForAClashWorksAtARootCommit`.

**Wrong guess.** The first version passed the ids of drafts to the stored history, which lacks them.
