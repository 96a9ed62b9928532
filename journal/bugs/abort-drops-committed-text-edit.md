# An abort dropped a text edit that the rebase had committed

**Found by** a model tester of working copies.

**Symptom.** `git rebase --continue` committed an edit of a file that the rebased commits also change. After `git causal abort` only the reflog had it.
After `git am --continue`, that held for any file.

**Cause.** Every such text file counted as Git's merge. The commits of `git am` were not examined.

**Fix.** `findManualChange` repeats the merges by line, and a result that differs is stashed. `git am` starts at `ORIG_HEAD`.

**Cost.** Committed conflict resolutions and the patches that `git am` had applied are stashed too.

**Tests.** `TestAbortStashesATextEditThatTheRebaseHasCommitted` and `TestAbortStashesAnEditThatGitAmHasCommitted`.
