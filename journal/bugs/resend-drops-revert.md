# `resend` dropped a revert and reported it as sent

**Found by** a model tester of clients.

**Symptom.** After a backup, alice submitted an edit and bob rolled it back. After the restore, bob resent first: exit code 0, and
`main` did not move. Alice's `resend` then brought the edit back, and bob had "Nothing to resend".

**Cause.** `resend` copies the user's commits without those of others. A three-way merge drops the revert of an absent change without
a conflict. The same happened to a partial revert, a revert after a move, a merge that discards the change, and an unpushed revert.

**Fix.** For each file that an omitted commit changes, merging the missing changes into the copy must give the original version.
Otherwise `resend` refuses, keeps the ref, and advises a later repetition or `--all`. So it does for a merge that overrides Git's clean
result in such a file.

**Rejected.** Refusing every file that both users changed would also refuse independent edits of one text file. Refusing only commits
that become empty misses a partial revert.

**Tests.** `test/artist/resenddependency_test.go`.
