# An import exited with 0 without objects, commits or branches

**Found by** a model tester of imports and upgrades.

**How it showed.** `causald gc` during `import --allow-missing-lfs` deleted uploads, and the import accepted them as missing without a word.
An import from a clone omitted fetched commits if `main` was behind, and whole branches if the remote was not `origin`.

**Cause.** The flag waived every absent object, not only those that the source lacks. The guard against clones compared only names, and
only below `refs/remotes/origin/`.

**Fix.** With the flag, the importer offers all objects again after the push, when the commits protect them from collection, and the server
lists what it accepted as missing. The guard compares each remote-tracking ref of each remote with its local branch.

Two related faults were fixed from reading: the importer ignored `lfs.storage`, so the flag waived every object, and the records of all missing
objects went into one command, which has a size limit. The second has no test at that size.

**Cost.** With the flag, one more batch request per 500 objects.

**Tests.** `TestImportUploadsAgainWhatWasCollectedBeforeItsPush`, `TestImportRefusesACloneWithFetchedCommitsThatItWouldOmit`.

**What does not work.** Refusing only tips that no pushed ref reaches: a local feature branch can reach `origin/main` while `main` is
imported at an old commit.
