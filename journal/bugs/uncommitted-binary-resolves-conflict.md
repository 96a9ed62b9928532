# An uncommitted edit of a plain binary became the resolution of a conflict

**Found by** a model tester of working copies.

**Symptom.** A pull conflicted at an edited binary without attributes. `git commit --all` and a push replaced the newer version with that edit.

**Cause.** Git's binary merge keeps ours, so Git neither writes nor checks the working file. Our driver runs only for `merge=lfs`.

**Rejected.** `merge.default` would reach the file, but also every source file, and an external driver does not get `-X ours`.
The index hook could stash the edit, but a hook that moves an open file is a new way to lose work.

**Fix.** The hook records the incoming version as unseen by that edit. A submit or push of a merge with exactly that content is refused.

**Still open.** A clone without setup runs no code of ours during the pull: `TestKnownIssueUncommittedEditOfAPlainBinaryResolvesAConflictWithoutSetup`.

**Tests.** `TestEditFromBeforeAConflictIsNoResolution` and `TestSaveAfterAConflictIsAResolution`.
