# A restore of origin/main reverted an edit that had landed

**Found by** a model tester of the client.

**Symptom.** The clone had not fetched. The command took the version of the last fetch, and named only the newest replaced edit.

**Cause.** It resolved the name in the clone, whereas `merge` takes the server's tip.

**Fix.** `branches.ResolveRevision` asks the server for `restore` and `scope create`, at the cost of one request. `refs/heads/NAME` stays local. So does `NAME~1`: the first fix counted from the server's tip, and a model tester showed that any push then changed the restored version. `restore` lists every replaced edit.

**Test.** `TestRestoreOfABranchTakesTheTipOfTheServer`, `TestRestoreCountsParentsInTheClone`, `TestRestoreNamesEveryEditThatItReplaces`.
