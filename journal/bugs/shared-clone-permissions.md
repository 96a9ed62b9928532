# Several accounts could not share a clone

**Symptoms.** A file that `git causal` updated had the group and the default ACL of `.git`, where it was made. The records in `.git/causal` followed the umask,
and the lock files of the ledger and the views had mode 0600, so a second account could not open them.

**Fix.** On Linux the installer compares what the two directories pass on: the group and the default ACL. If they differ, it copies the file into its directory,
as it already did between file systems, and the kernel applies the inheritance. Other Unix systems compare only the group. A new record, lock file or directory copies the mode of its parent,
which Git has set from `core.sharedRepository`, as new objects already did.

| Rejected | Why |
|---|---|
| `chown` and `setxattr` before the link | It repeats the kernel's rules for the mask and the umask, and only a member of the group may `chown` |
| Always make files in their directory | Editors would import the temporary files |
| Change the umask of the process | It would also apply to working files, which Git does not do |

**Cost.** One `stat` and one `getxattr` of two directories per written file. Where they differ, a second copy under the lock of the index.

**Tests.** `TestUpdatedFileInheritsFromItsOwnDirectory`, `TestRecordsOfASharedCloneAreGroupWritableWithAnyUmask`.
