# A branch from a cut-off office joined the wrong scope

**Found by** a model tester of the core. A hotfix of a release joined `default`, so a file got a second holder.

**Causes.** `submit` could not register the branch, and pushed it with no word of its parent. The replay also chose the scope again,
from a history in which main had merged the release meanwhile.

**Fix.** Both give the chain rule a `ParentScope`: the submit by the option `parent-scope`, and the replay from the entry. It applies if that scope has the fork point
and no name pattern matches. A submit is refused if the replica lacks the fetched parent branch.

**Rejected options.** `-o scope` outranks a name pattern, and creates a scope that is absent. Obeying the entry's scope unconditionally would be wrong if the
cut-off replica did not know the release that has the fork point.

**Tests.** `TestBranchFirstSubmittedInACutOffOfficeJoinsItsParentsScope`, `TestCutOffReplicaTakesNoSubmitOfABranchWhoseParentItLacks`,
`TestReplayKeepsTheScopeOfANewBranchWhoseForkPointMainHasMerged`.
