# A new branch joined another scope than its parent's

**Found by** a model tester of the client.

**Symptom.** Two users held one file, one on a branch and one on its child, and both edits were accepted.

| Trigger | Cause | Fix |
|---|---|---|
| A branch from a tag of the user's own commit, in a single-branch clone | Only other users' commits were looked up on the server, so the release's commits counted as unpushed | Every commit but the user's carries is looked up |
| `git worktree add` while on a release | The parent came from a `checkout: moving from` entry, which neither that nor `git branch` writes | The reflogs of all worktrees say which branch was checked out at that time and commit |
| `git switch -C` of a used name | The oldest reflog entry counted, and the remembered scope of a deleted branch came before it | The newest reset to another branch is the creation |

A rename lost the parent too, because the checkout has the old name.

**Cost.** In a single-branch clone, a command with unpushed commits sends one more request.

**Limits.** If two other worktrees were at the start commit on different branches, the fork point decides.
For a reset to a commit id, see [reset-to-commit-keeps-scope.md](reset-to-commit-keeps-scope.md).

**Tests.** `TestBranchFromATagOfAnOwnCommitJoinsTheScopeOfThatCommit`, `TestBranchFromHeadJoinsTheScopeOfTheBranchThatWasCheckedOut`,
`TestDeletedBranchThatIsResetJoinsTheScopeOfItsNewParent`.
