# `submit -m` published the files of a failed stock switch

**Found by** a model tester who compared this release with eb6fd39c. It was a known issue since [the guesses were removed](../chosen-landings.md).

**Symptom.** Offline, `git switch` wrote an older script and an older map, and failed at a download. The next `submit -m` reverted a colleague's landed edits of both.

**Cause.** Git writes the files first, and the index and `HEAD` last. It records nothing before that, so the files looked like the user's edits.

**Fix.** `status` and `submit` ask if the working tree has a proper prefix of the update from `HEAD` to some ref, in Git's order: the deletes, and then the other files by path,
where an LFS file may be delayed. If the deletes are not there, as after a partial repair, it takes one replaced asset or two replaced text files.
A named or staged file is the user's choice, and so is one whose entry has no stat data, which `git reset` leaves. The advice stashes the files, so a needless question destroys nothing.

**A regression.** A model tester showed that one matching file sufficed, so undoing `debug=1`, or adding an empty `__init__.py`, was questioned. One text file now counts only beside
a file at which Git can have stopped: a missing or truncated one, or a new one that needs a filter. An empty file is no evidence.
The tester also measured ten times the CPU for `status` with 12,000 refs and a large edit. A file of which only the size is known is now looked up in 256 refs, unless a file is missing.

**A gap.** The same tester showed that a pull after the failed switch hid the prefix, and that a fetch moved the only ref of the target. The files that differ from `ORIG_HEAD` are now skipped,
a replaced asset counts wherever it is in the order, and the last 16 commits of a ref are targets too, unless `HEAD` descends from them. After several pulls, text alone can still go unnoticed.

**Another regression.** `ORIG_HEAD` can be from another branch, and then every unwritten file was skipped. The next tester found that. It now counts only as an ancestor of `HEAD`.
Each of three rounds of testing broke this guard, which infers what Git does not record.

**Rejected.** A record from the LFS filter or a hook: no hook runs before a checkout, and a switch can stop before its first LFS file.
Asking about any version that another commit has: undoing an edit by hand gives that, which is why the earlier guard was removed.

**Cost.** Unnamed changed files of up to 256 KiB are hashed once more. Refs are read only if the clone already has such a blob, or for a large file that was not hashed.
At most 32 files are looked up in each ref, and 64 refs are compared with `HEAD`. The time was not measured.

**Left.** A switch that stopped after its last file equals a deliberate `git checkout REVISION -- .`, and a target that no ref names is not searched:
`TestKnownIssueSubmitPublishesAStockSwitchThatStoppedAfterItsLastFile`.

**Tests.** `TestSubmitAsksAboutAFailedSwitchToTheBranchOfTheLastStash`, `TestSubmitAsksAboutTheFilesOfAFailedStockSwitch`, `TestUndoOfAnEditThatAnOlderBranchLacksNeedsNoConfirmation`.
