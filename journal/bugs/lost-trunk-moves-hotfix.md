# The procedure for a lost trunk moved a hotfix into `default`

**Found by** a model tester of the scope and access fixes.

**Cause.** The import infers scopes from history, and the hotfix forked from a commit that the release shares with `main`.

**Fix.** The procedure has a dry run and passes `--scope`. Only the documentation changed, so there is no new test.
