# `restore` published an LFS pointer as the asset

**Found by** a model tester of clients. After a file type had left Git LFS, a restore of an older version wrote its pointer, and the submit gave that text to every clone.

**Cause.** `restore` copied the blob id, whatever filter the destination had. The reverse case put a plain blob at an LFS path, which is modified in every clone.

**Fix.** `MatchLFSAttributes` converts the version to the form that `HEAD`'s attributes ask for. The content's size is checked, since `git lfs smudge` can print the pointer and exit with 0.

**Rejected.** Adding an attribute line, as a carry does: it would undo the team's decision for one file.

**Test.** `TestRestoreKeepsTheContentAcrossAChangeOfTheLFSFilter`. Only its case `removed` failed without the fix; in the other, Git happened to clean the racily written file again.
