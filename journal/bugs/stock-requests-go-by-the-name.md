# Stock locks, unlocks and `status` took a branch's scope from its name

**Found by** model testers of the client, as remainders of RULE1 and CONN3.

| Symptom | Cause | Fix |
|---|---|---|
| `git lfs lock` on a new `fix` of `main` locked in the release that had a `fix`, pushed or only registered | Git LFS sends only the name, and both branches can have the same base revision | The credential helper adds the branch's parents from the reflog. The server refuses a lock in another scope than theirs |
| `git causal status` showed that release's locks, and the newer edits of `main` as unpushed | The scope and the base revision came from the server's branch of that name | They come from the parent and the fork point |
| `git lfs unlock` on an unpushed branch or a detached `HEAD` released the lock on `main` | An unknown ref selected all scopes | The parents, or else the base revision, select the scope |
| Without setup, version 3.3 did so on a pushed branch too | Its lookup has no ref | Its unlock request has one, which the server now compares with the lock's scope |

**Rejected.** Granting the lock in the parent's scope would record it for a branch that is in another scope, and the edit could not be pushed there.
Comparing only the base revision with the tip cannot tell a new branch from a clone that is behind.

**Cost.** On a branch without an upstream of its name, the helper reads the reflog again, and an unlock waits for a second read barrier.
Without setup, `git lfs unlock --id` of another scope's lock needs `--force`.

**What remains.** Without setup, a request from an unpushed branch has nothing but the name. An unlock still searches all scopes if the base revision
has several. `status` goes by the name if the branch was created from a tag or a commit id.

**Tests.** `test/artist/newbranchscope_test.go`. The expected failures are `TestKnownIssueStockLockWithoutSetupUsesTheScopeOfAnotherBranchOfTheSameName` and
`TestKnownIssueStockUnlockReleasesTheLockOfAnotherScope`.
