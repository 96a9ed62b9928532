# A fetch sometimes skipped the download for offline work

**Found by** a model developer, as a failure of `TestLibgit2ShowsTheStatusAndTheLastDiffOfAWholeClone` in 2 of 24 runs on a busy machine.

**Symptom.** After `git pull` in a `git causal clone`, blobs that the fetch should have brought were absent, and nothing said so. An offline
`git switch` would fail. The larger the pack, the likelier it is.

**Wrong guess.** The remote helper was thought to run after Git had stored the pack, so the search began at the parser of the listed tips. A debug
line showed that the tip was known, and not yet in the clone.

**Cause.** Git closes the helper's input as soon as the pack begins. The HTTP helper then exits after the last byte, while `index-pack` is still
running. The prefetch ignores tips that are not in the clone, since a fetch lists more than it takes.

**Fix.** After a pack, the helper waits until Git closes its output, which Git does after `index-pack`. It detects that with a blocked write, which
needs no code per platform. Polling for the tips cannot work, because nothing says which ones Git asked for.

**Test.** `TestFetchPreparesOfflineSwitchesAlthoughGitStoresThePackLate` in `test/artist` delays `index-pack`.
