# A removal left objects on one voter

Found by a model tester of object replication. After two offices moved to new machines as documented, the three voters held 150,
69 and 0 of 150 objects.

**Cause.** A new voter skips the objects that are durable without it, and the removal checked only the log.

**Fix.** The removal first has the remaining voters run the catch-up for the new set of voters. One that finishes has every object
that is not durable without it, so a majority of them proves the rest. `--skip-lost` is for a dead member that may have an only
copy.

**Cost.** A removal lists the stores, and may copy all objects. It is refused while a voter that it needs has a full disk.

**Test.** `TestRemovalIsRefusedWhileARemainingVoterCannotStoreTheObjects`, `TestRemovalOfTheOnlyPossibleHolderNeedsSkipLost`.

**Rejected ideas and surprises.** A second pass after the removal, for concurrent pushes, was planned and dropped. Such an object
loses one copy of a majority, which still leaves more than the failures that the smaller cluster survives. Counting learners was
dropped too: of two stuck learners, neither could be removed.
