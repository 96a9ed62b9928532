# `resend` omitted work, and said that the server had everything

**Found by** a model tester who checked the journal's known limits.

**How it showed.** After a restore, `resend` exited 0 without an amended commit, a commit below another user's, a tag, a new scope or a
fast-forward. It reset the working copy to the draft, and removed the last ref of the other commit. After `prune` it sent nothing at all.

**Cause.** It inferred what was pushed from the tips of remote-tracking refs and their committers. Equal author, time and subject made a copy.
The server called a commit stored if any branch had it, which says nothing about a ref.

**Fix.**

- The clone records each acknowledged ref update, with its scope. The reflog's `update by push` entries stand in for unrecorded ones.
- A pushed tip must be on its own ref, or below one of that ref's audited old tips. So a branch that was deleted before the backup stays deleted.
- A copy must make the original's changes.
- Every lost tip that the check takes off a remote-tracking ref is archived.
- A version whose LFS object nobody has is left out of its commit, and named.
- Local tags and commits that the server lacks are named with their command, since an older clone cannot tell whether it pushed them.

**Cost.** One synced write of a small file per push, and a few more Git processes per stock push; not measured. A query about a ref that was ever
forced or deleted reads the audit log once. Release 5ce105f audited no deletion, so a branch that was deleted under it can come back from the clone that pushed it.
A lost deletion is only named.

**Test.** `test/artist/resendrecord_test.go`.

**Failed attempts and rejected options.** All were rejected by reading. "Any retired tip contains it" is no proof: the tip of `main` is retired as soon as a
fast-forwarded branch is deleted. Asking the strict question about every ancestor would report all of `main`'s commits as missing from a rebased branch.
Keeping recent pushes in `prune` would free nothing for the users who need it most.
