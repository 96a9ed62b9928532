# The warning of an advised forced push named two of seven files

**Found by** the model test, seed 3101062 (`edit-lost`). After a rebase and a `rescue`, `submit` offered a merge or a forced push.
The forced push removed pushed edits from the branch, and its warning named only two of the seven affected files.

**Cause.** `refuseRewrittenBranch` used `summarizePaths`, which shortens a list of over three paths to two.

**Fix.** The warning names up to 50 files and counts the rest. An unbounded list would scroll the merge advice, which loses nothing, off the screen.

**Tests.** `TestRewriteRefusalCountsTheDroppedFilesAboveFifty`, and case `many files` of `TestRewriteRefusalNamesTheFilesThatAReplacementDrops`,
which had expected the shortened list.

The forced push is still offered, because dropping pushed commits can be the purpose of a rewrite. Here it was `rescue`, not the user,
that removed the edits from the rebased commits. [That is fixed too](rescue-drops-pushed-edits-of-a-rebase.md).
