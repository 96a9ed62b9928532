# J13: `git lfs prune` deleted an unpushed edit, or the last copy of a lost object

**Found by** a model tester who read the journal's known limits.

**Cause.** By default git-lfs asks no server, and misses the commits of a detached HEAD. With `--verify-remote` it takes a download action
for proof, and the server gave one from its records alone.

**Fix.** `setup` sets `lfs.pruneverifyremotealways` and `lfs.pruneverifyunreachablealways`. A download batch gives an error for an object that every member reports as absent.

**Cost.** One stat of the local store per object of a download batch, which is a request in S3. One object that the server lacks stops the whole prune.
In a partial clone the verification of git-lfs 3.3.0 fails with "missing object", and deletes nothing. `git causal prune` works in both cases.

**Tests.** `TestStockPruneKeepsAnUnpushedEditOfADetachedHead`, `TestStockPruneKeepsAnObjectThatTheServerHasLost`.

**Still open.** git-lfs runs no hook before a prune, and its request is that of a download.

- A clone without `setup` (`TestKnownIssueStockPruneWithoutSetupDeletesAnUnpushedEdit`).
- An edit of a detached HEAD that was uploaded and never accepted (`TestKnownIssueStockPruneDeletesAnUploadedEditOfADetachedHead`).
- With both settings, git-lfs 3.3.0 still deleted a staged version. 3.7.1 kept it.
- While a member is unreachable, a lost object still gets a download action.
