# A path rule trusted every ancestor of the trunk, and missed three discards

**Found by** a model tester of access (access 3 and 5).

**Symptom.** A writer pushed a change and its revert to `main`, and then moved a protected branch to the first commit. He could also force a branch back to an older
version, and discard a lead's change in a merge: at a conflict, with two merge bases, or as the trunk of his own scope.

**Cause.** The exemption for merging the trunk took "equals some merge base" for "the rules have decided it". They decide only tips.

**Fix.** A version is exempt only if the trunk's tip had it. `access/trunkversions.go` bisects the push log for the update in which the trunk gained the merge base, and
compares what that base introduced with the tip of that update; then it repeats that below. With several bases, the one that changed the file counts. The bases must advance.
A file whose base version changes while the tip keeps its own is decided, against the scope's trunk and against `main`.

| Option | Why not |
|---|---|
| Decide every commit that a trunk gains | It refuses the ordinary cure of a refusal, a revert. A review of the net change would still pass the first commit |
| Exempt only the trunk's current version | Nobody could branch from yesterday's `main` once a lead had changed a protected file |
| A new record per tip | Existing repositories have none, whereas the log is there already |

**Cost.** Only for a user whom a path rule limits: one bisection of the log per new branch or merge of protected files. Not measured at scale. Such a user can no longer branch from
the middle of a lead's push if a protected file differs there, or reset a pushed branch to before a merge that brought one. History older than the log is trusted.

**Gap.** A model tester of the fix discarded a change of `main` in the first push of a branch of another scope. A creation now counts as an update from its fork.

**Tests.** `TestANewBranchOfAnotherScopeCannotDiscardAProtectedChangeOfMain`; `TestRandomHistoriesKeepTheVersionsOfTheLeads`, which also requires that every honest merge passes; `TestABranchTakesNoVersionThatWasNeverAtTheTrunksTip`;
`TestAConflictResolutionCannotDiscardAProtectedChangeOfTheTrunk`.
