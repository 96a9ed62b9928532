# A rescue on a rewritten branch, and forced pushes

A rescue gives a file the version that HEAD builds on. In or after a rebase of a pushed branch, that is not the pushed version, and the forced push that `submit` advised then
dropped it (K9). The advised `git push -o overwrite` skipped the client's check for an uncommitted restore (K10). After a side of a conflict was staged, the other version was only in the reflog (K7).

- `submit` offers a merge, or a new commit with the user's result. The forced push is gone, with the code that listed what it would drop. The server advises `git causal submit --overwrite`.
- `rescue` refuses if the server's branch has this clone's last push and HEAD lacks it. The fact is the push record, or Git's `update by push` entry for a push from before setup.
  The cure is `git causal merge`; in a rebase, `git causal abort` and a merge of the new base.
- In a rebase, the rescue branch starts with a merge whose second parent is a copy of the original head. A second rescue branch would have needed its own name, scope and deletion.

## Where it does not refuse

A refusal without exceptions has dead ends, because three cures start with a rescue: a merge that meets an unpushed edit which conflicts or cannot be locked, a merge that an uncommitted edit blocks, and an abort that would
overwrite an edited conflict. So those rescues run. The last saves the edit and leaves the conflict. The others merge the pushed commits if they can, and otherwise restore the pushed versions that do not conflict.
A forced push that the user types after such a rescue can still drop a conflicting pushed version, as with any Git server.

Rejected: a cure that commits HEAD's tree on top of the last push. After a rebase it turns the new base's changes into the user's own, and it publishes withheld carries.

`resend` still lists a forced push that the user made and the server lost, with a lease on the current tip.

The first model run found that the reflog was read for a branch without a remote-tracking ref (seed 9900001). The script `rebased-move-of-a-file-that-the-trunk-deleted`
found a dead end, because the first version looked only at the merge's plan and not at its locks.

| Row | Tests |
|---|---|
| K7 | `TestRescueInARebaseSavesTheOriginalHead` |
| K9 | `TestRescueInARebaseOfAPushedBranchAdvisesAMerge`, `TestRescueOfARebasedBranchAsksForAMergeOfTheLastPush`, `TestPushAfterARescueKeepsThePushedEditOfTheRescuedFile`, `TestSubmitRefusesARewrittenBranchWithWorkingCommands` |
| K10 | `TestAdviceForAStockPushPublishesNoCarryOverAnEditWhoseRestoreIsUncommitted` |
