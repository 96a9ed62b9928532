# A review of changed tests, and of three fixes from model seeds

**Problem.** A replaced test must be as strict as the old one, and someone else must check that. This review covers `d6a1da86` to `6b959c0e`. Its author wrote none of those changes.

## The model

The verdicts rest on the logs of the [seeds](model-test.md), which were not run again.

| Seed | Was the product right? | Does the change accept more? |
|---|---|---|
| 9920085 | Yes. The user reverted the squash that had the edit, aborted the merge and submitted the revert | Only an edit that was in an aborted merge and not in `HEAD` |
| 9920009 | Yes, by R2. `git merge-file` also merges `70 94` and `94 70`, with the base `70 94 70`, to `94` | No. The oracle is unchanged |
| 9920095 | Yes. A stock revert put the redirector there, and the user locked and submitted it. The destination kept every edit | Only if both ends have the move's exact bytes. The consent is that of any delete of a copy |
| 9920122 | Yes. An admin had retracted the create, the rescue saved that file, and the copy landed | An asset at a reused path gets the rule of all others |
| 9920011 | No. One answer decides both questions, and the list of conflicting edits was lost | It accepted a second question. That is undone, and the product is fixed |

The fix leaves the list to the next command while the scope is ambiguous. To repeat the question instead was rejected: `prune` and `log` need no scope, and would fail until it is answered.

## Tests

The changes against flakiness keep their assertions. The feed's tests only moved to virtual time, and the test of reserved repeats has the same limit with a harder order.
The tests of lost replies now wait for the follower's own record of abandoned grants, which it writes before its reply and clears after the withdrawal.

Reading the new and changed tests found two races. Neither was seen to fail.

| Test | Race | Change |
|---|---|---|
| `TestRaftStreamNamesBothEnds` | It asked whether the link is long after the dial had chosen the compression | It asks the stream |
| `TestSaveByRenameShowsNoDeleteAndLeavesNoTemporaryFile` | Its first write could precede the watch of the directory, while status was blocked | It writes until the page gets an event |

The tests of lost replies still need a request to reach its replica within the quorum timeout, and to commit within its own timeout.

## The fixes

No way to lose an edit was found. The check for redirectors was only read; the two changes of `rescue` were also tried with real programs.

- **A carry that a merge depends on.** If a rescue squashes a merge, and an unedited carry cannot be removed without a conflict, the carry is now set aside too, and the merge that needed it becomes a squash.
  Before, both stayed. The rescue branch has the file, and the output advises the merge again. Keeping such a carry could put it into the squash and publish it, so this stays.
- **An edited carry.** A rescue that squashes the whole branch also set aside a committed edit of a carried file, as it did before the fix. An uncommitted edit stays, and lands.
- **The fallback of `removeCarriedFiles`** still has no test, because no history was found that reaches it. With its condition forced, `TestRescueThatSquashesTheBranchKeepsACarryUnpublished` passes.

## Later changes of the oracle

Someone other than their authors read these diffs, without replaying the seeds.

| Commit | Verdict |
|---|---|
| ddc8a8e0 | As strict: an autostash counts only while its rebase runs, and a self-check deletes one |
| 994955d0 | Narrow: only a version that the failed squash itself brought stops counting as carried |
| 8384733d | Weaker by one case: it accepts the `--take` question that a falsely recorded move causes. `docs/moves.md` states that limit |
