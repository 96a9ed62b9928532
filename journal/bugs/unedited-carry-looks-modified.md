# `submit -m` published a carry that only looked modified

**Found by** a model tester of clients. A carried binary reached the trunk with a submit of another file, if the trunk had begun to track its type with LFS, or after `chmod +x`.

**Cause.** `submit -m` committed whatever `git status` listed, and any commit of a carried file counts as its edit.

**Fix.** It leaves out an unnamed, unstaged carried file that still has the carried bytes. `unlock` still reports such a file as changed.

**Test.** `TestSubmitWithholdsAnUneditedCarryThatGitCallsModified`.
