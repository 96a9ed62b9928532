# The first marks of diverged commits refused accepted work, and ended too early

**Found by** a model tester of [that fix](replay-publishes-diverged-commit.md), before a release.

| Symptom | Cause | Fix |
|---|---|---|
| A diverged backport blocked a rebase of its accepted source, and the cure dropped that commit | Both have one author, author time and subject. The guess had been thought to only refuse | A commit is no copy if a branch has a commit of that identity with its changes |
| The author landed an amended part of a denied commit, and a colleague's copy then published the rest | Any published commit with one of its paths deleted the mark | Marks stay, and have a hash of each path's added and removed lines |
| The notice of a branch that diverged with another user's commit advised a merge, which brought that commit back | It had the advice of a conflict | Such a push has its own cause and advice. `-o land=COMMIT` is printed with its remote and branch |
| The cure of a retract named the asset for a later edit of its sidecar | The violation had only the retracted file's path | It has the later link's path too |

Skipping the mark when the committer time differs from the author time was rejected: that is also every commit after a `git pull --rebase`.

**Test.** `TestDivergedCherryPickDoesNotBlockARebaseOfItsAcceptedSource`, `TestCopyOfADivergedCommitStaysRefusedIfItsPusherLandsOnlyAPart`,
`TestDivergedCommitInAnotherUsersReplayNeedsAChoiceByName`, `TestRetractOfAMoveNamesTheLaterEditOfItsSidecar`.
