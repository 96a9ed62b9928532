# `submit -m` published a file that differed from the named one in letter case

**Found by** a model tester of plain use.

**Symptom.** `submit -m One notes.txt` also published the untracked `Notes.txt`.

**Cause.** Arguments match by key, but two spellings of a text file are allowed.

**Fix.** A submit omits a file, with its sidecars, if the path as typed is another file on disk. Both halves of a case rename are still selected.

**Rejected.** Comparing with the selector's path. That has the spelling of `HEAD`, so `Notes.txt` would have selected only `notes.txt`.

**Left.** A directory or a glob still matches every spelling.

**Tests.** `TestSubmitOmitsAnotherFileThatDiffersOnlyInLetterCase` and `TestSubmitOfOneSpellingCommitsBothHalvesOfACaseRename`.
