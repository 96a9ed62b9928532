# A diverged push's notice advised a pull of an absent branch

**Found by** a model, as a remainder of [the ambiguous scope](replay-guesses-default-scope.md).

**Symptom.** The replay refused a new branch. The notice's `git pull origin BRANCH` failed.

**Cause.** Every advice assumed that the branch exists, unless it had been deleted before the replay.

**Fix.** Each listing looks the branch up. If it is absent, the notice advises the push that creates it, whose refusal names the scopes.
If the branch existed when the push diverged, it advises a new name. The state is unchanged, so earlier records get this advice too.

**Test.** `TestNoticeOfADivergedPushCreatesItsAbsentBranch` follows the advice for two pushes.
