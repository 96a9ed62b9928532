# An import put `develop` in a release's scope

**Found by** a model tester of imports and upgrades.

**How it showed.** In a git-flow repository with the pattern `release/*`, `develop` and its newer feature branches joined
`release/1.0`. Two users locked one map on two feature branches, and both pushes were accepted.

**Cause.** The import created the pattern scopes first. A new scope accepts its whole history, so `develop` seemed to fork from the
release. Where a push refuses with choices, the import took the first.

**Fix.** The scopes are chosen before any branch is evaluated. A branch that shares new commits with another scope could belong to it or
to the scope that those commits came from, so the import is refused with every such branch and its choices. `--scope` settles them. New
scopes are evaluated last, as in a push, so the edits of `develop` become links in `default`.

**Cost.** A first import with branches off a release now needs `--scope`. The new commits are walked once more.

**Test.** `TestImportRefusesToGuessAScopeAndTakesTheAdminsChoice`.

**What does not work.** Only reversing the order, as a push does, silently puts every hotfix in `default`. Trusting a fork from a
release's tip, which an older test expected, is wrong too: a release without a commit of its own has its tip on `develop`.
