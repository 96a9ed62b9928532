# The advice after an amend published staged work

**Found by** a tester of the client. A user amended a submitted commit and staged an unfinished file. The advised command put that file on the branch.

**Cause.** The advice was `git reset --soft REVISION && git commit`, which commits the index instead of the tree of `HEAD`. The client and the server both printed it.

**Fix.** `FormatFollowUpCommand` creates the commit with `git commit-tree`, and resets softly to it. Staged changes stay staged. The client's copy of the command now calls that function.
That commit runs no commit hook and is not signed; its tree is one that the user has already committed.

**Test.** `TestRewriteRefusalLandsAnAmendedAssetAsANewCommit` now stages a file first.

**Rejected.** `git reset` before the old command would lose a version that only the index has.
