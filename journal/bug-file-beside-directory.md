# A file and a directory that differ only in letter case both land

**Found by** a model tester of the core: `rock.bin` and `ROCK.BIN/part.bin` both reached `main`. No case-insensitive checkout was run.

**Cause.** `checkClash` compares only the keys of files.

**Open, not attempted.** A fix must look up each new path's parents as files, and its own key as a directory, for which `chain.History` has no method.
It must tolerate a clash that the history already has.

**Test.** `TestKnownIssueFileLandsBesideADirectoryWithItsKey`.
