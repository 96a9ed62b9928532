# A pushed symbolic link let the client read and delete files outside the clone

**Found by** a model tester of access control.

**Symptom.** A writer pushed a rename conflict at `Shared/.git-credentials`, and made `Shared` a link to `..`. Another user's
`git causal merge` then deleted their credentials file. After a stock merge, the advised `rescue` pushed it to the server.

**Cause.** The client called `os.Lstat` on the root joined with a path. That follows links in every component but the last, and Git
leaves the old path of a rename conflict in the index even when its directory has become a link.

**Fix.** `readonly.Worktree.Lstat` treats a path below a link as absent, as Git does, and precedes every read, delete and change of
mode. `os.Root` would not do: a link to `.git` stays inside the root. A linked `.gitattributes` is no longer read either.

**Cost.** One `lstat` per directory of each examined path.

**Tests.** `TestMergeDeletesNoFileBehindASymbolicLink`, `TestRescueUploadsNoFileBehindASymbolicLink`.
