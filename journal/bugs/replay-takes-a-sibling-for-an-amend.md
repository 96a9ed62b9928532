# A replay takes an independent commit of the same second for an amend (open)

**Found by** a model tester of the core, whose load made all small commits with one author, time and parent.

**Symptom.** A script makes two commits on one parent within a second. One is submitted and rebased, and the other is submitted to a cut-off replica.
The replay of the second diverges as "another version" of the first. It stays under `refs/diverged/`, and its author is told.

**Cause.** `refuseAmendedCommits` exempts two commits whose committer times equal their author times. But it reads the first one's rebased copy,
whose committer time `AdvanceCommitTime` has raised to that of its new parent.

**Not fixed.** No change was tried. Exempting a copy that has its parent's time would also exempt real amends, and then keep what they removed.
The authorship record would have to say whether the original was rewritten.

**Test.** `TestKnownIssueReplayTakesAnIndependentCommitOfTheSameSecondForAnAmend`.
