# With reftable, `unlock` released a file whose edit was in a rebase's autostash

**Found by** a model tester of the working copy.

**Cause.** `rebase-merge/autostash` was read as a ref. That works only in the files format.

**Fix.** It is read as a file, and a failed read is an error.

**Test.** `TestUnlockRefusesAnEditInTheAutostashOfARebaseInEachRefFormat`, with a Git that has reftable.
