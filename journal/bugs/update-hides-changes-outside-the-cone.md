# An update hid a delete outside the sparse checkout

**Found by** a model tester of sparse clones, in part with a seeded fuzzer.

**Symptom.** A user moved their own asset from outside the cone into it. After `lock --sync` or a rebased submit, the delete was gone from `git status`, and the next
submit published a copy with the same GUID. An edit of such a file was refused as one over an unseen version.

**Cause.** The update runs `git read-tree` in an empty temporary tree. Git found no edit there, and marked every entry outside the cone as omitted.

**Fix.** Each checked-out file outside the cone that the update does not change gets a directory at its path in that tree, so Git leaves its entry alone.
An entry without a file status gets none: it was never on disk, so its absence is no delete.

**Rejected.** Clearing the bit afterwards does not bring back the file status. Staging the deletes first would block a merge.

**Left.** Stock Git hides such a delete too when it pulls or switches.

**Test.** `TestUpdateKeepsTheChangesOfOwnFilesOutsideTheCone`.
