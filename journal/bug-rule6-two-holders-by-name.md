# Two users held a file with an unusual name

**Found by** a model tester of large and unusual input. `git causal lock Maps` succeeded although another user held `Maps/Caf\xe9.umap`. Two
spellings that differed in the case of a Cherokee letter also got two holders.

**Cause.** JSON replaces a byte that is not UTF-8, so the client locked another name. Quoting was left to each call, and most omitted it, as did all locks in replies.
`cases.Fold` swaps the two cases of Cherokee letters.

**Fix.** Paths are quoted where JSON is written and read: requests, replies, the feed, the clone's files and `--json`. A type for paths would have changed every
caller, so fields are found by name, and only if the encoded text shows the need. Both Cherokee cases get the key that the upper case had.

**Cost.** A path with lower-case Cherokee letters gets a new key, and its record is not migrated: its chain starts again from the trunk. Land and unlock such a file before the upgrade.

**Tests.** `TestFileWhoseNameIsNotUTF8HasOneHolderAndCanBeCarried` and `TestBothCasesOfCherokeeLettersHaveTheStoredKeyOfTheUpperCase`.
