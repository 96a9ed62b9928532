# A carry undid its branch's own change of a sidecar

**Found by** a model tester of the client.

**Symptoms.** After carries in both directions, a reverted setting came back. A new GUID was replaced by the old one. The carry of a move deleted a sidecar that the move's author never had.

**Causes.** Carries do not advance the merge base, and two GUIDs were taken for two assets without reading the base. An absent sidecar was taken for a deleted one.

**Fix.** The server names the revision of the link that the branch has. Its sidecar is the base if both sides have had it. Otherwise both bases must give one result, or the
sidecar is not taken. A sidecar that the author's history lacks moves with its asset.

**Rejected.** Using the newest version that both histories share needs no server, but equal content does not prove that one side took it from the other.

**Found by a model tester of the fix.** An older fallback still took the other version if the branch's revert equalled an older one of the other branch, and a new GUID on that branch replaced
the whole file. The fallback now looks only after the shared link, and a GUID that one side changed is merged like any line.

**Tests.** `TestCarryKeepsARevertThatEqualsAnOlderVersionOfTheOtherBranch`, `TestCarryMergesANewGUIDWithTheBranchsOwnSetting`,
`TestCarryTakesTheRevertOfASidecarThatWasCarriedTheOtherWay`, `TestCarryKeepsAGUIDThatOnlyItsBranchChanged`, `TestCarryOfAMoveTakesAlongASidecarThatItsAuthorNeverHad`.
