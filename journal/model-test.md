# The model test of whole clones

## The problem

The property test of the chain rule passed, and ordinary work still lost edits. The losses were above the rule: in the
client, in stock Git, and in the commands that refusals advised. Only a test of real clones can see those.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| How to know an edit's origin | Each edit appends a unique line, so bytes list their own history | A table of parent versions: a line merge of text has no entry in it |
| What to compare | Sets of edits per asset, between a tip and every commit that it gained | A second implementation of positions: it would share the rule's mistakes |
| How to reach the server | `causald dev`, `cluster.json` and plain HTTP, so any version runs | The test cluster package, which writes the current configuration |
| Where to read commits | One `git cat-file` over all clones' objects, fetching on a miss | A fetch after each change: 8% of the CPU time |
| How to pick steps | Weights that each seed scales again, and arguments drawn from the current state | |

A seed of 30 steps costs 12 to 16 CPU seconds, half of it in the kernel, and nearly all in `git`, `git-lfs` and `git-causal`.
The aim was a few seconds. 2,000 seeds take 4 to 12 minutes on 16 virtual machines of 8 cores, whose speeds differ.

## What it finds in 5ce105f

Seeds 1 to 512, with `-keep-going`. The examples were confirmed with `-shrink`, except seed 35.

| Fault | Seeds that break its rule | Example |
|---|---|---|
| A stale move passes for a carry of another user's delete | Among the 35 with `edit-lost`; 2 of 8 shrunk candidates | 485, 229 |
| `lock --sync` publishes half of a move | 186 (36%), `vanished` after a lock | 35 |
| A merge drops a text edit from before the file was lockable | About 13 of the 35, most of them through `lock --sync` | 300 |
| `git revert` reverts only the code | 5 (1%), `change-ignored` | 399, 390 |

## The programs up to 33e25ab, with the first oracle

| Run | Seeds | Failed |
|---|---|---|
| After the fixes of the known faults | 1 to 432 | 51 |
| The same seeds, after fixes of their failures | 1 to 432 | 15 |
| The same programs, new seeds | 433 to 1,392 | 89 |
| After two more rounds, new seeds | 1,401 to 1,880 | 19 |
| After fixes for those | 1 to 2,000 | 30 |
| After fixes for those 30, two of them corrections of the oracle | 1 to 2,000; 20,001 to 20,400 | 15; 5 |
| The last run | 1 to 2,000; 30,001 to 30,400 | 5; 5 |

It does not pass 2,000 seeds, and new seeds fail five times as often as those that guided the fixes. A fix changes the path of other
seeds: all 15 failures of the second last row were new, and 10 of them came from one new question of `submit`, whose advised `unlock`
could not drop a delete that another carried file needed. The failures that remain:

| Rule | Seeds |
|---|---|
| `forked` | 325, 1258, 20042, 20143, 20191 |
| `no-progress` | 1659 |
| `vanished` | 463 |
| `edit-lost` | 1848, where a rescue during a merge from another scope keeps this scope's version; 20220 |
| From the last run's new seeds: two `edit-destroyed`, and one each of `forked`, `vanished` and `no-progress` | 30130, 30170, 30242, 30284, 30360 |

None but 1848 has been diagnosed. Most earlier failures combined a move with a retract of part of it, or with a version that a user put back.

The fixes are in the changelog under "Moves, retracts and advice". Two of them are stricter than the first design of moves: a
repeated delete beside any new file is refused, and so is a destination beside its source. Each refuses a rare valid commit, with
advice that loses nothing. The alternative was a silent fork.

## Wrong guesses about the oracle

Each of these reported something that a user had chosen, and was corrected for only the edits or the asset concerned.

- A conflicting revert that advice finished still counted as cancelled.
- `lock --take` is a choice where its message says that it discards the branch's edit.
- An edit that a user deleted is not lost again when someone puts an older version back.
- The edits of a deleted branch stay in the chain, so dropping a carry of them destroys nothing.
- A user's own `git merge --abort` can overwrite uncommitted changes, as Git documents. An advised one must not.

Three things are excused because no server can see them, and are counted as "stock Git made a copy": a rebase or an update
that turns an unpushed move into a copy, a revert or cherry-pick that creates a file again, and a stock merge of two scopes' moves.

## What the seeds exercised

From 1,864 seeds of the run with 30 failures. An action succeeds if it does what the user intended, and advice if it exits with 0;
advice that is refused is followed further. Advised commands with fewer than 50 runs are left out.

| Action or advice | Ran | Succeeded |
|---|---|---|
| action `attributes lockable` | 1057 | 1056 |
| action `attributes mergeable` | 549 | 548 |
| action `cherry-pick` | 1027 | 457 |
| action `create` | 1235 | 1063 |
| action `delete-branch` | 374 | 323 |
| action `delete` | 3515 | 2481 |
| action `edit` | 14775 | 10932 |
| action `finish` | 1877 | 1255 |
| action `lock` | 1799 | 1498 |
| action `merge causal` | 1355 | 1154 |
| action `merge git` | 1395 | 1016 |
| action `move plain` | 1792 | 1223 |
| action `move redirector` | 1739 | 1226 |
| action `move rewritten` | 3630 | 2502 |
| action `offline` | 1050 | 1050 |
| action `online` | 516 | 451 |
| action `pop` | 149 | 96 |
| action `pull merge` | 603 | 443 |
| action `pull rebase` | 615 | 442 |
| action `rebase` | 344 | 219 |
| action `rescue` | 1277 | 1234 |
| action `retract` | 1280 | 785 |
| action `revert` | 2990 | 1697 |
| action `settle` | 1837 | 1837 |
| action `setup` | 1864 | 1864 |
| action `squash` | 679 | 351 |
| action `stash` | 373 | 369 |
| action `status` | 1859 | 1859 |
| action `switch` | 6973 | 6362 |
| action `unlock all` | 241 | 217 |
| action `unlock causal` | 473 | 420 |
| action `unlock lfs` | 244 | 199 |
| advice `git -c --continue` | 55 | 52 |
| advice `git add --force && git commit -m && git causal merge` | 54 | 6 |
| advice `git branch --set-upstream-to --show-current` | 111 | 108 |
| advice `git causal lock && git fetch && git restore --source` | 162 | 101 |
| advice `git causal lock --move --sync` | 253 | 122 |
| advice `git causal lock --move` | 478 | 446 |
| advice `git causal lock --sync` | 857 | 742 |
| advice `git causal lock --take --move` | 125 | 121 |
| advice `git causal lock --take` | 2674 | 2294 |
| advice `git causal lock --wait --sync` | 887 | 379 |
| advice `git causal lock --wait` | 3173 | 2613 |
| advice `git causal lock` | 4667 | 4311 |
| advice `git causal merge --ours` | 87 | 62 |
| advice `git causal merge --theirs` | 85 | 58 |
| advice `git causal merge` | 573 | 92 |
| advice `git causal rescue && git causal merge` | 131 | 110 |
| advice `git causal rescue` | 4146 | 4145 |
| advice `git causal retract --branch --reason` | 850 | 425 |
| advice `git causal retract --branch --user --reason` | 196 | 165 |
| advice `git causal retract --branch --user --scope --reason` | 167 | 111 |
| advice `git causal retract` | 478 | 52 |
| advice `git causal status` | 63 | 63 |
| advice `git causal submit --land` | 72 | 72 |
| advice `git causal submit --overwrite` | 63 | 61 |
| advice `git causal submit -m` | 198 | 142 |
| advice `git causal submit` | 2490 | 2006 |
| advice `git causal unlock --force` | 809 | 808 |
| advice `git causal unlock` | 75 | 73 |
| advice `git commit --no-edit --include && git causal submit` | 963 | 903 |
| advice `git fetch && git merge && git push` | 295 | 131 |
| advice `git pull` | 154 | 134 |
| advice `git push -u` | 217 | 201 |
| advice `git restore --source` | 819 | 790 |
| advice `git switch` | 170 | 170 |

## The second oracle

A review of the first one found three faults. It reported `edit-destroyed` for an edit that was in `HEAD^`, because it read only
tips. Its excuses were sets of assets and edits that nothing ever left: in 153 unseen seeds, 13 passed with two copies on a shared
tip, 11 of them made by advice. And one script was empty, which passed. Its second invariant also asked for what no server can
see, since half of the generated moves changed name and bytes and left no evidence.

| Question | Chosen | Rejected |
|---|---|---|
| How to excuse a loss | A consent for certain edits of one asset. It covers only its own clone until that clone publishes it, a rescue withdraws it, and each branch uses it once | Ending a consent when the edit is restored: a branch that is still below the restore would then be reported |
| How to tell a copy from its original, which has the same bytes | A name for each pair of path and content, inherited by edits and moves | Rewriting the copy's bytes, as Unity does with a duplicate GUID: the server would never see a restored old version. Names per commit: the product's carries have no ancestry to inherit from |
| A rename without evidence | The generator writes a new asset and deletes the old one. If uncommitted steps or a rebase destroy the evidence, the file becomes a copy | Excusing the asset, as before |
| Who may make a copy | A user, and stock Git's rebase, revert, cherry-pick, stash pop, a conflict committed unresolved, or a merge from another scope | A clean stock merge in one scope: its commits still have the evidence, so the server must refuse |
| What is harmless | Sufficient conditions, read from the chains before the command | A second implementation of the rule |
| What a carry needs | Paths that ever shared an asset or a file name, files that an edit refers to, and sidecars | The stored moves, which are the product's own answer |

Known limits. The conditions for harmless work skip files with void links, copies and changed attributes, and merges once a
second scope exists. Sidecars are never edited. Deleting one of two identical copies also covers the other's disappearance.
A carry may take any file that was ever connected to the locked one.

Seeds 1 to 100 of 30 steps against 33e25ab, with `-keep-going -squash=false`: 66 fail.

| Rule | Seeds that break it | Kind of fault in the examples that were read |
|---|---|---|
| `carried-unneeded` | 38 | A carry takes files that the same commits happened to create or delete, scripts included |
| `sidecar-separated` | 36 | `rescue` and the advised `git restore` leave a `.meta` behind |
| `move-untold` | 13 | `lock --sync` replaces the file by a redirector without a word |
| `vanished` | 12 | A carry publishes half of a move; the advised `git restore` replaces another asset |
| `forked`, `copied-unasked` | 11, 5 | The advised `git restore` puts a version back at its old path |
| `published-unasked` | 11 | A submit publishes a script or an asset that came along |
| `edit-lost` | 10 | The advised `git restore` replaces another user's edit |
| `harmless-refused` | 7 | A move back is refused ("Tex/tree.png was moved to Tex/tree.png"); a sync asks about a move that never happened |
| `undo-lost`, `no-progress`, `stuck` | 1 each | |
| `corrupt` | 1 | A false alarm, since corrected: the user had committed stock Git's conflict markers and put that version back |

The first oracle failed 1.7% of its seeds with the same programs. The generator reaches neither an offline switch in a partial
clone nor `git lfs prune`, and the oracle does not compare the preview with the push.

### The first runs with stored moves

| Programs | Seeds of 30 steps | Failed | False alarms among them |
|---|---|---|---|
| Stored moves, the planner, small carries and `restore`, as first landed | 1 to 60 | 6 | 2 |
| The same, 20 minutes of fixes later | 1,001 to 1,060 | 3 | 0 |

In the second run, 1,078 commands met the conditions for harmless work, and all succeeded. The most frequent product fault was new:
a `rescue` during a conflict committed the stale side on top of `HEAD`, so `restore` took ancestry for descent and replaced a landed edit.

False alarms that these runs and others showed, all corrected:

- A squash whose text conflict the advice had committed was run again. Unlike a merge, it conflicts again.
- A message that names a redirector's target as a package, without the extension, does say where the asset went.
- A lock's catch-up can merge the branch's own tip, which is then the second parent. Its files are not a carry.
- A `restore` of a retracted create carries the delete and writes the same bytes, so the working tree does not change.
- A new file with a deleted one's name is its move. Restoring the first repeats the user's delete of the second.
- A submit without `-m` and without a commit has nothing to push.
- A user who commits a conflict between a locked version and an edit from while the file was mergeable has chosen.

A seed of 30 steps cost 23 CPU seconds on a machine with a load of 70 to 240 on 32 cores. Reading refs and comparing trees in the test,
in place of `git show-ref` and `git status`, saves two or more processes per command; that gain was not measured alone.

### Long runs with stored moves

Each row has unseen seeds. The counts include false alarms that were corrected later.

| Programs | 30 steps | 120 steps |
|---|---|---|
| a40126a | 9 of 384 | 25 of 128 |
| cddcb1f | | 46 of 192 |
| ad14a71 | | 23 of 160 |
| 5ae83a8 | 10 of 480 | 13 of 112 |
| a25895b | | 22 of 128 |
| fefd126 | 23 of 2,000 | 35 of 256 |
| b8a72b6 | 5 of 600 | 41 of 504 |
| 983d350 | 8 of 2,000 | 39 of 512 |
| db00ba4 | 3 of 1,000 | 40 of 512 |
| 847c2cd | 13 of 2,000 | 34 of 512 |
| 1e3c661 | 6 of 1,000 | 10 of 256 |

Most reports of lost work were the oracle's: it had withdrawn a consent or never published it. These were real, and are fixed:

- An advised `git merge --abort` overwrote an uncommitted edit of an unmergeable file.
- A merge brought back a deleted asset that another scope had moved twice.
- Git's rename detection applied a reverted edit to a moved file, and the push took that for a new edit.
- The server's rebase of a submit turned a carry into a create above a newer delete. A provisional submit did not reach
  the fault, since a cut-off replica refuses every edit of an unmergeable file. It now gets the same check.
- A rescue kept a stale edit with which the user had resolved Git's conflict at a moved path. The next submit replaced the newer edit.
- `restore` of a version from a commit that deleted one file and created two of its name replaced an unrelated asset without a question.
- Correcting a merge turned a later move into a create, which undid a delete.

Each round fixed most causes that the previous one showed, and the rate of 120-step failures stayed between 12 and 24%, and later near 7%. The rule for moves holds in one scope
with pushed commits. What fails is the product of two or more of these: a retracted move, an unpushed commit, a second scope, and a merge by stock Git.
There the client infers an asset's identity from paths and bytes again, in `restore`, in the merge planner and in the rebase of a submit, and each fix was
one more inference. A stored identity per asset would replace them, but it was the design that failed 136 of 500 walks (moves.md), and no third one was found.

Of the 58 failures of fefd126, 9 were one false alarm: the model did not release a lock for which `lock --wait` rightly waited. Those that are open follow. A fix changes the
path of a seed, so replay them with that commit's programs. Causes are from the logs, unless the row says "reduced".

| Rule | Seeds | Cause |
|---|---|---|
| `edit-lost` | 170176 | Reduced to 46 steps. One scope moved, edited and deleted an asset; the other moved it, after a retracted move. The merge keeps the moved file without asking. The missing edit is the one that its author deleted. Without the other steps the merge asks |
| `forked` | 170105 | `--theirs` took half of another scope's history of a path, and a later merge added the move's source again |
| `forked` | 170151; 170002 | Probably a false alarm, since the user locked after "if you mean to have this copy"; not diagnosed |
| `copied-unasked` | 161490, 170153 | An asset was deleted, put back with new bytes and moved. No evidence connects the versions, so `restore --overwrite` writes the old path |
| `copied-unasked` | 160972, 160560 | An unpushed squash or a rescue keeps the destination of a retracted move beside its live source |
| `copied-unasked`, `sidecar-separated` | 161935, 170008, 170009, 170015, 170017, 170064, 170076, 170078, 170122, 170168, 170204, 170215, 170222, 170242, 170249, 170250, 170252 | Not diagnosed |
| `move-untold`, `published-unasked`, `carried-unneeded` | 170030, 170038, 170198 | Not diagnosed |

One oracle change narrows the first invariant. Stock `git cherry-pick` or `git merge --squash` of a move deletes the file at its source without a conflict, if `HEAD` has the move's bytes
at the destination. The server sees a delete by the lock's holder, which `submit` lists, so the oracle counts it as the user's (seed 160014).

### Fixing every seed does not lower the rate

Between 983d350 and 847c2cd, about 85 failing seeds were diagnosed and made to pass, roughly a third of them by correcting the oracle. On unseen seeds the
rate did not change beyond noise. Few causes explained more than two seeds, so the causes that remain are probably many and individually rare.

The fixes have a cost. `omitMovedVersion` removed a copy in one seed, and lost an asset in another (240131) when a third branch had moved it back.
To find such regressions, replay each new failure's script with the previous programs (`-run TestScripts -programs`). Of 43 failures of db00ba4, 35 also failed with
those of 983d350, and so did 29 of the 47 of 847c2cd. A script that passes there may only have taken another path.

Fifteen minutes of work from the user guide alone found two faults that no seed had, both more likely in a studio than most seeds' causes. A carry
lost the GUID of an asset whose `.meta` moved in a later commit, and `submit` merged the pushed originals of a rebased branch back in without a word.

The merge planner now has several walks that follow an asset through another scope's moves, and `restore` has its own. The next design should
replace them with one query for an asset's identity across scopes and retracts, before any further seed is fixed.

These are open. Seeds that start with 23, 25 or 27 have 30 steps, and the others 120.

| Programs | Seeds | Cause |
|---|---|---|
| db00ba4 | 230109 | A conflicting `git pull` leaves an uncommitted edit in place, and `git add` makes it the resolution. It is accepted as the holder's edit, and replaces a newer redirector |
| db00ba4 | 240368, 240441, 240083 | Two branches put one deleted or retracted asset back at different paths, and no link connects them |
| db00ba4 | 240227, 230811 | The advice acts on the current branch and not the pushed one; `merge --ours` changes nothing while a commit undoes part of a retracted move |
| 847c2cd | 251831 | Git 2.39 rebases an already squashed move and deletes a new file at its source. The push is refused as a move, and that advice publishes the delete |
| 847c2cd | 260308 | A user resolved a conflict with their own version, and the file became mergeable before the submit, so no check saw the discarded edits |
| 847c2cd | 260245, 260222, 260377 | The product now names what stays or is dropped. The model's user goes on, and the oracle does not count that as a choice |
| 847c2cd | 260224 | Of two moves in one merge, the server pairs an unrelated file, probably by name. A retract then voids half of the real move |
| 847c2cd | 260026 | A stock merge dropped a text sidecar, and a carry takes that delete |
| 847c2cd | 260445 | A stock push of a retracted carry is refused with advice that does nothing |
| 847c2cd | 260012; 260240, 260289, 251324 | Git aborted and left its `index.lock`; probably false alarms |
| 847c2cd | 250068, 250409, 250476, 250541, 250851, 251395, 251695, 260008, 260011, 260073, 260082, 260098, 260099, 260142, 260153, 260187, 260254, 260291, 260297, 260312, 260363, 260430, 260485 | Not diagnosed. Most report a second copy |
| 1e3c661 | 280144 (`edit-lost`); 270847, 280206 (`vanished`); 280037, 280046, 280198 (`undo-lost`); 270076, 270101, 270175, 270186, 270770, 280010, 280066, 280094, 280222, 280241 | Not diagnosed |

The reports of loss among these are diagnosed in [bugs/model1-reports-of-loss.md](bugs/model1-reports-of-loss.md).

### Seeds from 3100000

On fa4ad17, 1 of 261 runs of 30 steps failed, and 4 of 56 of 120. The steps of all five fail alike on a594a15. The short scripts in
`test/model/testdata` were written by hand from the logs.

| Seed | Cause | Script |
|---|---|---|
| 3101062 | After a rebase with a text conflict, `rescue` sets the refused assets aside and leaves the branch rewritten. `submit` then offers a forced push "which drops or overwrites" their pushed edits. The oracle does not count that as a choice, and was left so: the message named two of seven files. [It now names up to 50](bugs/forced-push-warning-omits-files.md) | `advised-forced-push-after-a-rescue-of-a-rebase` |
| 3101064 | Two scopes each reverted one delete. One edited the asset, and the other moved it and retracted the move. The merge keeps the edit and adds the move's destination | `merge-of-another-scopes-retracted-move-over-a-reverted-delete` |
| 3101065 | [Fixed](bugs/abort-keeps-incoming-delete.md) | |
| 3101053 | The merge base lacked a move's source, so an unpushed stock squash added only its destination. A later `lock --take` of another file also changes that source, without naming it | `take-above-a-stock-squash-of-half-a-move` |
| 3100485 | A user rebased and force-pushed, and another pushed the originals again. `FindDroppedCommits` still finds the rebase in the reflog, so the next submit asks for a merge | `submit-after-rebased-commits-were-published-again` |

### The reduced failures

Five of the reduced scripts were faults of the product, and two were faults of the oracle. All seven are now in `test/model/testdata`.

| Script | Resolution |
|---|---|
| `advised-forced-push-after-a-rescue-of-a-rebase` | [Fixed](bugs/rescue-drops-pushed-edits-of-a-rebase.md) |
| `merge-of-another-scopes-retracted-move-over-a-reverted-delete` | [Fixed](bugs/merge-ignores-removal-in-another-scope.md) |
| `pick-of-an-edit-that-a-restore-replaced` | [Fixed](bugs/cherry-pick-skips-an-undone-edit.md) |
| `submit-after-rebased-commits-were-published-again` | [Fixed](bugs/submit-refused-after-republished-originals.md) |
| `rebased-move-of-a-file-that-the-trunk-deleted` | [Fixed](bugs/merge-and-sync-advise-each-other.md) |
| `take-above-a-stock-squash-of-half-a-move` | The oracle was wrong. The server refuses the squash as half a move, so the sync's replay must complete it. `isMoveCompleted` accepts only the removal of a recorded move's source, if an unpushed commit added the destination and that has all of the source's edits. The lock still does not name the removed path |
| `confirmed-copy-beside-a-restore-of-its-version` | The oracle was wrong. It took a file that a restore overwrote with a copy's bytes for that copy. The file now keeps its identity if any working tree or tip has both |

### Seeds from 4101000

These failed on bd8f6af, with 120 steps.

| Seed | Cause |
|---|---|
| 4101074 | [Fixed](bugs/merge-bases-hide-kept-file.md) |
| 4101082 | [Fixed](bugs/merge-advice-deleted-conflict.md) |
| 4101087 | [Fixed](bugs/abort-keeps-relocated-files.md) |
| 4101092 | [Fixed](bugs/restores-revive-replaced-asset-twice.md) |
| 4101095 | A false report of `undo-lost`. Both sides had the revert. The simulated user then put the line back on one side, by resolving a conflict of `git rebase` with both versions, and the merge keeps that. The oracle is unchanged |

### Seeds from 9800000

The goal was 300 unseen seeds of 120 steps after the rules of "record, prove or ask". **It was not met: 66 ran.** The machine's load average was
100 to 500 on 32 cores, a passing seed took 200 s (86 to 701), and 3 to 16 ran at once. Seeds 9800044 to 9800055 were stopped unfinished to free
the machine, and are not counted.

| Programs and oracle | Seeds | Runs | Failed |
|---|---|---|---|
| 6c8c5e5c | 9800000 to 9800027 | 28 | 9800013, 9800014, 9800022 |
| A build shortly before c1690ddd, without the fixes for 9800022 and 7101045 | 9800028 to 9800033 | 6 | |
| c1690ddd | 9800034 to 9800040 | 7 | |
| ae217469 | 9800041 to 9800043, 9800056 to 9800062 | 10 | 9800059 |
| 9749c77c | 9800063 to 9800067 | 5 | |
| 88a575f7 | 9800068 to 9800077 | 10 | 9800074 |

On 88a575f7, all 162 scripts, the self-checks and the four default seeds pass.

The next two tables also have the failures of earlier, shorter runs, which were replayed. Each seed that is not open passes after its change.

| Seed | Fault of the product | Change |
|---|---|---|
| 9800013 | `restore` wrote a rescued move of an asset that was deleted since, without a question. No link connected the new file to its source, so a carry took both | It needs `--to` |
| 9800022 | The lock of `restore --to` took a move of the asset, and the version went beside it | `--to` answers only for the files that `HEAD` had before the command |
| 9500024, 9700018 | A merge took another scope's move, and stored a delete or an edit. `restore` read only its own scope, and wrote a second copy | It asks about the destinations of the other open scopes' moves |
| 7101045 | `rescue` advised the merge of a deleted branch | [It asks the server](bugs/rescue-advises-a-merge-of-a-deleted-branch.md) |
| 9800074 | Open. Git's revert of a move follows the rename, and offers the redirector of a later move as that path's version. `restore` checks no redirector for copies | `open/restore-of-a-redirector-from-a-reverted-move` |

The first fix for 9500024 followed the redirectors at the asset's earlier paths. Seed 9700018 had none, so the stored moves replaced that search. It costs
one request per path and open scope, for an asset that has changed since the version; that was not measured. The new question for 9800013 panicked in
c1690ddd, which no seed reached and its end-to-end test did.

| Seed | Error of the model | Change |
|---|---|---|
| 9800014 (`edit-lost`) | The user chose to discard an edit, and then answered the question about related files. The oracle read only the second label | The answer keeps the choice |
| 9800059 (`forked`) | After "keep both files" at the destination of a retracted move, the oracle took the source for the copy | The restored file is the copy |
| 9500011 (`vanished`) | A lock's holder published a retracted delete again, and one branch had used up the consent to it | That renews the consent, as for a retracted edit |
| 9100037 (`vanished`) | `submit` asked about the deletes of a failed offline switch, and the simulated user confirmed them | The user restores those files |
| 9800013, replayed (`question-unneeded`) | The user unset the upstream, on advice for someone who is on another branch | The user skips that advice |

The first three relax the oracle, and only their author has reviewed them. Seeds 9100050, 9100057, 9200006 and 9500019 passed on 6c8c5e5c, and 9700010 on the second
build. They were not diagnosed, and may only have taken another path.

`open/stock-commit-after-a-failed-offline-switch` remains. `git add` is how a user confirms a delete, and Git keeps no record of the failed checkout. No fix was tried.

**A second reading.** Someone who did not write them read the oracle's changes for seeds 9500011, 9800014 and 9800059. Each accepts only what the simulated user chose by a printed option,
or a delete whose edits an earlier consent had covered. None was run against a faulty program.

## Seeds from 9900000, on the rebuilt client

100 seeds of 120 steps ran on `f13bd590`, 20 at a time, in about 7 minutes. 98 passed. Both failures also occur with the client from before the rebuild.

| Seed | Fault of the product | Change |
|---|---|---|
| 9900023 | A carry brought related files, which were then retracted. `submit` compares with the shared base and saw them. It advised a `rescue` without paths, which compares with the last carry and saw nothing | A submit that publishes a carry names the files in that advice |
| 9900081 | A rescued move of a retracted source was restored and pushed as a new file, so no link connects it to the asset. After its retract, a `restore` on `main` wrote it beside the asset's first path | The first `restore` [asks](pulls-restores-and-filters.md#a-restore-that-repeats-a-move-without-evidence). `restore-of-a-version-whose-move-has-no-link` |

The open script of seed 9800074 passes now: see [the last known wrong answers](last-known-wrong-answers.md).

## Seeds from 9910000

111 seeds of 120 steps ran, four at a time on an overloaded machine, and 108 passed. None lost an edit. Both runs were stopped before their ranges ended, and the seeds that were running then are not counted.

| Commit | Seeds | Passed |
|---|---|---|
| `45f7d8a0` | 9910000, 9910013, 9910025, 9910032 to 9910050, 9910100, 9910150 to 9910171, 9910189 to 9910199 | 54 of 56 |
| `9faf4ea5`, with read-only files and the overlapped transfers | 9910200, 9910296 to 9910349 | 54 of 55 |

| Seed | What happened | Change |
|---|---|---|
| 9910045 (`copied-unasked`) | A `restore` wrote a rescued move's destination, and an older file over the path to which its source had moved. No link recorded that move | It asks. `restore-of-a-move-whose-source-it-replaces` |
| 9910047 (`move-untold`) | A merge from another scope brought two moves of one asset as a redirector and a new file. `lock --wait` warned of the redirector, but its target was the middle path, which no longer exists | The lock reads the other scope's moves. `lock-after-a-merge-of-two-moves-from-another-scope` |
| 9910328 (`sidecar-separated`) | A stock `git stash pop` followed a renamed sidecar, and gave the moved asset another asset's sidecar. The user committed that. After a rescue, `restore` put that version back without a question | It asks. `restore-of-a-sidecar-with-another-assets-guid` |

Both scripts were written by hand, since `-shrink` removed few steps in four minutes. Each fails with the programs from before its fix.

**The lock's notice.** If this scope's links and commits name no new path, `FindCurrentPath` follows the stored moves of the other open scopes, as `restore` does. It names a path
only if the sync changed the asset at exactly one of their destinations. The warning about a redirector is omitted if its target is not that path. An archived scope is not read, so the warning can still name
a middle path after one. A sync that deletes a locked file now makes those requests too; their cost was not measured.

**The GUID.** `restore` asks if a sidecar's GUID differs from that of `HEAD`, and either the version descends from the asset of `HEAD` or the sidecar's own origin has another GUID.

| Attempt | Result |
|---|---|
| Ask after the check for second copies, and advise `--overwrite` followed by `git restore` of the sidecar | That check came first and offered the path of the GUID's owner, which separated another asset from its sidecar. The question now comes first, and `--keep-guid` answers it |
| Compare only with the sidecar's origin | It missed a stash that also deleted the GUID's owner. The asset's ancestry covers that |

The oracle is unchanged. The simulated user answers this question correctly, not at random: it keeps the GUID only if the restored revision has a sidecar apart from its asset. With the other answer the
oracle reports `sidecar-separated`. `submit` still publishes such a sidecar without a question, so its row in the troubleshooting guide stays.

## Seeds 9920106 and 9920122

Both failed on `dc7ac623` with 120 steps, and fail alike with the programs of `d6a1da86`. Both scripts were written by hand from the logs.

| Seed | What happened | Change |
|---|---|---|
| 9920106 (`forked`) | A fault of the product. Two scopes moved one asset, and one left a redirector. A stock merge applied that redirector to the other scope's destination. A later `merge --theirs` took it there, and kept it at its first path too. No edit was lost | The check of a plan also counts redirectors. `merge-of-a-redirector-that-a-stock-merge-relocated` |
| 9920122 (`vanished`) | An error of the oracle. An asset's create was retracted, a user copied the file with `--keep-both`, and a merge took only the copy | `merge-of-a-copy-of-a-retracted-create-at-a-reused-path` |

**The redirector.** The asset graph gives a redirector no identity, so the check could not find two. It now counts the paths of each content that a link records as a redirector, among the paths that
stored moves connect. A finding joins both paths to one conflict, so the choice takes both from one side. The finding can arise only from the choice; the question then lacks the first path, and the merge lists its delete.
The push check is unchanged, and accepts a stock merge that has a redirector twice.

**The retracted create.** The oracle lets an asset vanish if all its links at the path of its create are void. It found that path by comparing it with the asset's name, which has a suffix such as `@27`
if another asset had the path before. It now ignores the suffix, so those assets have the same rule as all others. The report needed a copy that was made after the retract.

## Seeds 9920110 and 9920145

Both failed on `dc7ac623` with 120 steps, and fail alike with the programs of `d6a1da86`. Both are faults of the product, and the oracle is unchanged. `-shrink` removed no step,
so their tests were written by hand, in `test/artist`. Both seeds now pass all 120 steps.

| Seed | What happened | Change |
|---|---|---|
| 9920110 (`no-progress`) | A new file had the content of a carried delete, so the submit published that delete. It had been retracted, and conflicted with a newer edit. The advice was a `rescue` without paths, which compares with the last carry and saw nothing | The fix for seed 9900023 covered only refusals of the server. A conflict now builds its advice with the same function. `rescuecarry_test.go` |
| 9920145 (`published-unasked`) | A sync had merged its carry into the branch. `rescue` replaced that merge by a squash, which is an ordinary commit, so the next submit published the carried delete. On a trunk, the server's check of unchosen edits made the submit ask | `rescue` keeps such files out of a squash. `rescuesquashcarry_test.go` |

**The squash.** The rescue's last fallback, which squashes the whole branch, had the same fault. If either squash is needed, the rescue now removes the carried files that no remaining edit needs,
as a submit does. It rebuilds that copy, and carries the files again on top. The carry's record decides which files those are. These options were rejected without being built:

| Option | Why not |
|---|---|
| Give the squash the carry's trailer | A commit with that trailer counts as rewritable even after the server has accepted it |
| Put the carry below the squash | The squash can have an earlier move that the carry continues, so withholding the carry would publish half of a move |
| Drop the carry | The user would hold a lock on a file that lacks the head |

A `rescue` without paths still does not select a file that came with a carry. The submit's advice names it.

## Seeds 9920011, 9920023 and 9920095

All three failed on `dc7ac623` with 120 steps, and fail alike with the programs of `d6a1da86`. The reduced cases were written by hand from the logs.

| Seed | What happened | Test |
|---|---|---|
| 9920023 (`sidecar-separated`) | A fault of the product. A merge brought in a pushed delete of an asset and its sidecar, and the trunk refused it as unchosen. The advised `rescue` of the sidecar put back only that | `TestRescueOfAMergedDeleteTakesTheAssetWithItsSidecar` |
| 9920011 (`harmless-refused`) | A fault of the product, first taken for one of the model. `submit` asked for the scope of an unpushed branch, and then about the server's branch of that name. The simulated user answered only the first question | `submit-after-a-reconnection-asks-one-question` |
| 9920095 (`vanished`) | An error of the oracle. A user kept both ends of a move with `--keep-both`, and then repeated the move with `git revert`. Its redirector replaced one of the two copies | `revert-repeats-a-move-onto-a-kept-copy` |

**The rescue.** It took its groups from the server's preview, which has only the changes of unpushed commits with one parent. It now also joins an asset and its sidecars among all paths that differ
from the pushed base, and follows both kinds of group transitively. Naming the asset had the same fault. The first test did not reproduce it: a plain merge gains the links' own revision, so nothing is refused.
It needs a branch that was rewritten after the delete.

**The two questions.** The scope came first only after a reconnection, when `submit` lists the edits that now conflict, and the repeated command omitted that list.
The simulated user was first changed to answer both. [A review](review-of-changed-tests.md) undid that: the list now waits until the scope is known, and asks nothing.

**The repeated move.** The oracle took the consents of a revert or cherry-pick from the applied commit, in which a move deletes nothing. It now also records a delete of one copy, if the working tree had both ends
with exactly the bytes of that move, and the source became its redirector. An edit at either end gets no consent.

## Seeds 9920009 and 9920085

Both reported `edit-lost` on `dc7ac623`, and alike with the programs of `d6a1da86`. Both were errors of the model, in text that was mergeable at the time. The product is unchanged.
`-shrink` left 107 and 40 steps after four minutes, so the scripts were written by hand. Each fails with the model from before its change.

| Seed | What happened | Script |
|---|---|---|
| 9920009 | A stock rebase repeated a cherry-picked line: `70 94 70`. Two simulated users resolved a conflict with that version and kept each line once, as `70 94` and `94 70`. The merge of those applied both deletes. `git merge-file` gives the same bytes | `merge-of-two-resolutions-of-a-repeated-line` |
| 9920085 | A user reverted a squash. The advice `rescue && merge` rescued another file, and the merge brought the reverted edit back and stopped at a conflict. The oracle took that for a rescue of the revert. The user aborted the merge and submitted the revert | `submit-of-a-revert-after-a-rescue-and-an-aborted-merge` |

**The repeated line.** The oracle compares sets of edits, so it cannot see the delete of one occurrence. The simulated user now keeps a line as often as the side with the most occurrences.
The oracle is unchanged. To accept every result of `git merge-file` was rejected: that would also excuse a line merge of a lockable file.

**The aborted merge.** A rescue withdraws the consent to a loss of the edits that it brings back. If the command leaves a merge unfinished, that now happens at once only for the edits that `HEAD` has.
For the others it happens when the merge ends, if the working tree still has them. So the consent survives only if the edit was in the unfinished merge and is in neither `HEAD` nor its result.
`TestOracleAcceptsOnlyWhatAUserChose` has that case, and three that must still be reported.

## Seeds 9930028 and 9930029

The scripts were written by hand from the logs. Both seeds now pass all 120 steps.

| Seed | What happened | Script |
|---|---|---|
| 9930029 (`no-progress`) | A fault of the product, also with the programs of `d6a1da86`. A taken edit referred to a script, and its branch was deleted. The advice was `git causal merge REVISION`, but that command took only branches | `merge-of-a-referenced-script-of-a-deleted-branch` |
| 9930028 (`harmless-refused`) | The oracle expected too much. A squash from another scope edited a file and put another asset over the redirector to it. The server recorded a move back, so `lock --sync` asked for `--take` | `sync-of-an-edit-squashed-with-a-replaced-redirector` |

**The merge.** `git causal merge` now takes a full commit id. It treats that source like another scope's, so it makes a merge commit, and it refuses `--squash`.
Three cures of a sync name a merge. They also named the link's branch if the link had landed and its branch was deleted, which is the usual end of a branch.
The carry plan now says whether the branch has the link, and they name the revision otherwise.
The model now reads a commit id as the source of a chosen merge. Rejected without being built: `git restore --source`, which overwrites the branch's own edits of the script,
and a push of the revision to a new branch, which leaves that branch behind.

**The replaced redirector.** The recorded move is false, but the commit has the same changes as the revert of a move onto an existing file: two edits, one of them over a redirector
that names the other. Without that move a sync could take one half of the revert, and lose the asset. So the product is unchanged, and asks. The oracle allows only that question,
only about that path, and only if a link that the working copy lacks has such a revision. It reads that from the commits, and not from the server's moves.

**A reused branch name.** At first the plan said only whether the branch exists. If it was created again from the trunk, the advised merge succeeded without the script.
Now the branch's tip must be at the link or a later one (`TestAdvisedMergeBringsAReferencedScriptOfABranchWhoseNameIsReused`). Ancestry was rejected without being built: for a rebased branch
it could name the commit from before the rebase. So, by reading the code, a branch of the same name that has carried the asset without its script is still named. A merge of the link's revision brings the script.

**The restoring push.** In step 105 of seed 9930029, the push that a branch's deletion advises for its orphaned edits failed in a partial clone with "missing object". No rule reports that.
Two pushed edits of an asset and the branch's deletion reproduce it (`TestAdvisedPushRestoresADeletedBranchFromAPartialClone`). The cause is that of [an earlier bug](bugs/discard-advice-in-partial-clone.md):
the pre-push hook of Git LFS 3.3 reads the blobs of every commit that no remote-tracking ref has. Advice that pushes only commits fetched from the server now has `--no-verify`: this one,
the two that put a diverged push on a new branch, and the rename of an ambiguous ref. Only the first was run in a partial clone. Step 105 now succeeds.

Advice that merges or rebases before its push keeps the hook, because the clone's own commits may need an upload. With four edits in the merged commits, that push failed twice, each time at another blob.
It succeeded after `git log -m --stat HEAD --not --remotes`, which [Troubleshooting](../docs/troubleshooting.md#what-stock-git-does) now gives.

## Seed 9930122

It reported `edit-destroyed`, and alike with the programs of `d6a1da86`. That was an error of the oracle, and the product is unchanged.

After another user's forced push, `submit` advised `git rebase --autostash --onto`, which stopped at a text conflict. Git keeps the uncommitted edits in `rebase-merge/autostash` until the rebase ends,
and the oracle read only the reflog of `refs/stash`. It now counts that commit as a stash while the file exists, so the edit must be elsewhere after the command that ends the rebase. The seed passes all 120 steps.

| Test | What it shows |
|---|---|
| `advised-rebase-that-stops-with-an-autostash` | The case in eight steps. It fails with the earlier oracle |
| `TestEachInvariantFindsAFaultyProgram/edit-destroyed-by-rescue` | The oracle reports a program that deletes the autostash |
| `TestAdvisedRebaseThatStopsKeepsUncommittedEdits` | An asset's edit is back after `--continue`, `--skip`, `--abort` and `git causal abort`, and in the stash after `--quit` |
| `TestAdvisedRebaseWhoseAutostashConflictsPublishesNoMarkers` | Git exits with 0 if the autostash conflicts. The chained `submit` publishes only commits, and `submit -m` refuses |

**A wrong guess.** `git causal prune` does not read an autostash, so it seemed able to delete such an edit's LFS object. A test of rebases and merges in four worktrees passed without a change:
`prune` deletes only objects that an accepted commit references.

## Seed 9930090

It reported `sidecar-separated` after a `restore` in step 77, and alike with the programs of `d6a1da86`. The product was wrong, but in step 64.

A branch had a retracted edit of a texture and its sidecar. A cherry-pick of an edit of only the texture conflicted, and `rescue` took the picked texture and kept the retracted sidecar.
The plan of a cherry-pick covered only the picked files, and `rescue` selected only the files that Git had changed.

Now a plan that replaces the branch's own version of an asset or a sidecar orders that whole group by its chains, as a merge does (`orderReplacedGroups`).
`rescue` saves and replaces every member that the plan corrects. The seed passes its 77 recorded steps.
`TestRescueOfAConflictReplacesARetractedAssetWithItsSidecar` has a conflict in the asset, and one in the sidecar.

**A wrong guess.** `restore` seemed to choose the wrong sidecar. It only put back the pair that the rescue had left.

**Open.** The oracle skips the working tree during a Git operation, and afterwards accepts a separation that its inputs have. So it missed step 64, and a six-step script of the case passes with the faulty programs.

## Seeds 9930104 and 9930144

Both failed with 120 steps, and fail alike with the programs of `d6a1da86`. The reduced cases were written by hand, and fail without their change. Both scripts now pass to their end.

| Seed | What happened | Test |
|---|---|---|
| 9930104 (`copied-unasked`) | A fault of the product. A user carried a delete, and restored that asset to another path. `unlock` dropped the delete as unedited, so both paths had the asset. No edit was lost | `TestCarriedDeleteStaysWhileItsAssetIsAtAnotherPath` |
| 9930144 (`published-unasked`) | An error of the oracle. `merge --squash` removed a carry of its source from `HEAD`, brought that version itself, and stopped at a conflict. The submit that finished the squash published it | `squash-that-stops-at-a-conflict-brings-a-carry` |

**The carried delete.** A submit already published such a delete if the evidence of a move connected it to a committed file that no carry has. `unlock`, `merge`, a sync and the submit of other files
did not apply that rule, and dropped it. All now call `FindMovedDeletes`, as does `status`. It also reads uncommitted changes, and counts the user's edit of a carried file as a destination.
That edit is compared with the carried version, so an equal file name alone does not join two carried files.

| Option | Why not |
|---|---|
| Let `restore --to` record that the destination needs the delete | It misses a user who writes the file by hand or with `git restore` |
| Refuse the `unlock` | Locks are also released by force and by stock Git LFS, and the next command drops the carry |

A destination that was edited until no evidence is left is a copy, as it is for the server, and the delete is dropped. A clone with an unedited carried delete now scans
its working tree once more in these commands. That cost was not measured.

**The squash.** The oracle stopped counting a version as carried only after a merge that exited with 0. After a failed one it now does so too, but only for a version that the source brings by itself,
that `HEAD` had before the command and lacks after it, and that the working tree still has. A refused merge, and a conflicting one that leaves the carry in `HEAD`, change nothing.

## Seed 9950037

It reported `carried-unneeded` in step 102, and alike with the programs of `d6a1da86`. The product was wrong, and was [fixed later](bugs/sync-completes-moves-of-a-picked-path.md).

A branch moved an asset from `a` to `x`, to `y` and back to `x`, and then created a new asset at `y`. A user on `main` cherry-picked that commit, which added only `y`.
The push check refuses it, because the picked link follows the move in the chain of `y`. A `lock --sync` of an unrelated file replayed the commit and completed the move:
`a` became a redirector, and the output named only the locked file. The working tree showed that; that the replay's resolver does it was read from `integrateCarry`, not traced.

The script `sync-keeps-earlier-moves-of-a-picked-path` has the case in eight steps. These variants were written by hand:

| Variant | Result |
|---|---|
| The picked commit also deletes `x`, as in the seed | The same violation, also with `d6a1da86` |
| No move passed through `y` | Passes |
| `rescue` before the lock | Passes |
| A submit to `main` after the lock | Stops, and names the three paths. The printed `rescue` lets the other edit land, with no further violation |
| A submit to a feature branch after the lock | Succeeds without a question, and does not name the move |

**A wrong guess.** The oracle seemed too strict, because `isMoveCompleted` accepts a sync that completes a move whose destination an unpushed commit added.
But there the user added the moved asset, and here another one, so that exemption was not widened.

**Open.** The sync should keep the commit as it is, or stop and ask. That changes how a replay resolves its commits, which needs a run of many seeds.

## Seed 9950015

It reported `forked` in step 75 with the programs of `5f9874c8`, and alike in two replays. The product is wrong, and is not fixed: see [Known issues](../docs/known-issues.md).

| Step | What happened |
|---|---|
| 8 to 52 | Scope `default` moved `Art/c.bin` to `Set8/c.bin`, and `main` edited it there. Branch `lighting` deleted it, and that delete was retracted |
| 57, 58 | Scope `release` edited `Art/c.bin` |
| 73 | A stock merge of `release` into `lighting` had a modify/delete conflict, and the user kept `Art/c.bin`. The branch was behind, so the push failed |
| 74 | `merge --squash` refused, and advised a `rescue` of 11 files, `Art/c.bin` among them. The user ran its narrower advice for another file. That rewrote the merge as a commit with one parent, which still added `Art/c.bin` |
| 75 | The server accepted it as a create, which needs no lock outside a merge |

**P2 holds.** The create was appended after the head of `Art/c.bin`, which the branch contained. The chain of `Set8/c.bin` and its lock were unchanged, and `release` keeps its edits.
The fault is that `rescue` turns an edit that the client had reported as conflicting into a create, and does not name it.

| Tried in a replay | Result |
|---|---|
| `Art/c.bin` added to the `rescue` of step 74 | It is set aside, and the 75 recorded steps pass |
| After the push: `lock`, `git rm` and `submit` of `Art/c.bin` | The branch no longer has the second copy |

**Fixed since.** See [the bug](bugs/rescue-squash-keeps-refused-file.md).
A later merge of `lighting` into `main` and older programs were not tried.

## Seeds 9950012 and 9950013

Both reported `sidecar-separated` after a `restore` from a rescue branch, and alike with the programs of `d6a1da86`. So neither comes from the changes to `rescue` for seed 9930090 and before it.
The causes were found by printing the texture and its sidecar after each command. Neither has a reduced script.

**9950012: the product is wrong, and it is not fixed.** See [Known issues](../docs/known-issues.md). A user had an unpushed edit of a texture and its sidecar, and ran `git merge` of a branch that had moved both.
Git merged the sidecar into the new path, and left the edited texture at the old one, in a modify/delete conflict. The user committed both textures, and `rescue` saved that commit.
`restore` of the old path found no sidecar beside that version. It wrote the texture to the new path and kept the current sidecar, which lacks the user's setting.
`git restore --source REVISION -- NEW_PATH.meta` and a submit, run in the replay after step 85, published the sidecar with that setting.

**Fixed since.** See [the bug](bugs/restore-omits-moved-sidecar.md).

**9950013: an error of the oracle.** A user resolved an add/add conflict of two sidecars by keeping both GUIDs, committed it, rescued it, and restored it with `--overwrite`. The restore wrote exactly that sidecar.
`resolveRestoredSidecars` accepts that, and replaces the sidecar with one that has only its asset's GUID. But it dropped the settings too, so any asset with an edit of both files counted as separated.
It now keeps the settings that the sidecar has and that the asset's edits made. A missing setting is still a violation. The seed passes its 87 recorded steps.

In that seed, `abort` kept the user's resolution of the sidecar as an uncommitted edit, because a texture's sidecar is unmergeable. Its advice then committed it. That was not changed.

**A wrong guess.** Both seemed to repeat seed 9930090, where `rescue` had separated the pair. In both, the rescue left a matching pair.

## The last 350 seeds

Each has 120 steps. A seed ends at its first violation.

| Seeds | Commit | Failed | Errors of the model | Faults of the product |
|---|---|---|---|---|
| 150 from 9920000 | dc7ac623 | 9 | 9920009, 9920085, 9920095, 9920122 | Fixed: 9920011, 9920023, 9920106, 9920110, 9920145 |
| 150 from 9930000 | 6b959c0e | 6 | 9930122, 9930144 | Fixed: 9930029, 9930090, 9930104. Documented: 9930028 |
| 50 from 9950000 | 5f9874c8 | 4 | 9950013 | Open: 9950012, 9950015, 9950037 |

The rate did not fall with the fixes, so more such faults remain. Most need `rescue` or `restore` after a move, a retract or a stock merge.
The 211 earlier seeds, with five failures, had suggested a lower rate.

Also open: a refused `restore` once advised `git causal lock --take` with the same path twice.
