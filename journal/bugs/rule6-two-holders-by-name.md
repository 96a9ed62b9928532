# Two users held a file with an unusual name

**Found by** a model tester of large and unusual input. `git causal lock Maps` succeeded although another user held `Maps/Caf\xe9.umap`. Two
spellings that differed in the case of a Cherokee letter also got two holders.

**Cause.** JSON replaces a byte that is not UTF-8, so the client locked another name. Quoting was left to each call, and most omitted it, as did all locks in replies.
`cases.Fold` swaps the two cases of Cherokee letters.

**Fix.** Paths are quoted where JSON is written and read: requests, replies, the feed, the clone's files and `--json`. A type for paths would have changed every
caller, so fields are found by name, and only if the encoded text shows the need.
Cherokee spellings keep their stored keys. A lock or a push is refused if it would put a second spelling to use, and a marker per name orders concurrent ones.

**Failed attempt.** One key for both cases changed the stored key of lower-case names, which would have lost their locks and chains in an upgrade.

**Cost.** A path with Cherokee letters must be typed in its own case. An import does not report two such spellings as a clash; they then have two chains and one holder at a time.

**Tests.** `TestFileWhoseNameIsNotUTF8HasOneHolderAndCanBeCarried`, `TestCherokeeLettersKeepTheKeysThatEarlierReleasesStored`, and those in `repo/spellings_test.go`.

**A fault of the first fix,** found by a model tester of connectors. Printed commands had the quoted name, whose backslash the CLI took for a separator.
Arguments are now decoded first (`TestCommandsAcceptTheQuotedFormOfANameThatIsNotUTF8`).
