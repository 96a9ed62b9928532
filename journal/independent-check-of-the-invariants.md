# Independent checks of the fixes of 0.6.0

The fixes put one check where all paths must pass. Seven model testers, who wrote none of them, worked beside the fixers on 8 shared cores. Three tested 665398b9, and four the fixes.

| Part | Finds | Regressions among them | Still open |
|---|---|---|---|
| Clients of 665398b9: power loss, offline work, submodules, worktrees | 17 | | 5 minor ones |
| Core and recovery of 665398b9 | 5 | | A remainder of one |
| [Limits of 665398b9](independent-check-of-the-limits.md) | 3 | | Memory. Two changes are not measured at that size |
| The server's fixes | 8 | 2 | A denied commit that another branch has accepted |
| The client's fixes | 9 | 5 | An uncommitted GUID change is called safe |
| The operator's fixes | 6 | 3 | |
| The fixes of those finds, served tips, and offline work | 6 | 3 | 4, one of them a regression |

[Known issues](../docs/known-issues.md) has the open ones. Two recorded loads ran on fixed code: 19,509 records and 8 faults broke none of 120 rules at 26deb2d0, and 55,273 records and 11 faults broke one of 122
at 05acd47c. That one is a lock quota at a full disk: `updateThroughPeer` probably drops the reservation. It was not run on 665398b9.

**What the regressions had in common.** Most came from three checks that infer what nobody recorded: a [failed stock switch](bugs/failed-switch-submitted.md), a [dropped revert](bugs/submit-drops-revert-of-picked-text.md)
and the [copy of a diverged commit](bugs/marks-of-diverged-commits.md). Each correction of a false refusal opened a loss, or the reverse. They stay because a question is better than the loss that each prevents, but expect more finds there.

**Not tried by a tester.** The fixes in Blender, the page, `rescue` and `.lfsconfig`; a client's power loss; S3 in a backup; the upgrade with a lost tip; the LFS quotas and outages; the last correction of each guard.

**Changed tests.** Someone other than their authors read the changes to existing tests. The oracle of the random submits, two tests of `abort`, and those of `resend`, GUIDs and `-o land` follow the new behaviour and are as strict,
except that the oracle allows the new refusal of a revert. One new file had replaced two tests of merge advice, which are restored.

## Leads

None was reduced. Most were only read.

| Area | Lead |
|---|---|
| Fetch spools | They have no share per user, so stalled clones could take the space that a large upload needs |
| Ranges | A range of one byte hashes the whole object, without a limit on concurrency |
| Path rules | The bisection can read the whole push log for a quiet trunk. A branch from an earlier provisional tip may be refused |
| Replays | Each divergence invalidates concurrent pushes, so a long replay could starve a large one. A slow clock can hide a published version |
| Client syncs | `syncfs` waits for other programs' writes. A path near 4,096 bytes may fail |
| Offline | A lock of stock Git LFS is unknown offline until one online command. An offline unlock in a removed worktree is never sent. The test helper `goOffline` seems not to cut off Git LFS |
| Cut off | A refused `submit -m` of an asset says "Nothing was changed" after it has committed. `merge --squash` of a provisional branch keeps its carries |
| Input | A UTF-16 `.gitattributes` or `.gitignore` is published without a warning. A rename with a regenerated `.meta` is published unasked |
| Filters | After `git add` of a file whose clean filter drops content, `merge` overwrites that content |
| Restore | A removed replica's key is believed again. A purge of an object that is a head in the snapshot is refused, and nothing says to repeat it after the resends |
| Recovery | The advice for a replaced replica omits `provisional`. A forked replica serves stale reads if it restarts alone. One lost tip stops Git garbage collection |
