# Commands overwrote a save, or dropped a commit, made while they ran

**Found by** a model tester of the working copy.

**Symptom.** A save during the transfer of `rescue`, `restore` or `lock --sync` was in no file afterwards. A commit that ended
just as a sync began left the branch.

**Cause.** The check for local changes preceded the transfer, and `git checkout -B` takes no old value.

**Fix.** The check records each file's size and modification time first. [The write](cli1-failed-write.md) compares them
before and after it moves that file away, and links the new one into place, which cannot replace a file. The branch moves in a ref
transaction that is prepared before the first rename, and the index is replaced only if its entries are unchanged.

**Cost.** Such a command fails and must be repeated. A program that keeps a replaced file open, and writes to it later, still
writes to the old inode, as under Git.

**Rejected, and wrong guesses.** A plain `update-ref` with the old value after the write, as proposed, keeps a concurrent commit,
but lets it include the pulled files.

**Tests.** `TestSaveDuringAWriteSurvives`, `TestCommitDuringASyncStaysOnTheBranch`.
