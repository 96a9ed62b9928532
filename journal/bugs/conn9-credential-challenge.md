# The credential challenge erased a token, and failed every tenth command

**Found by** a model tester who checked the journal's known limits.

**How it showed.** A client with its own list of helpers lost its token at its first lock. A stock clone whose `.netrc` names another login
failed its tenth quick command.

**Cause.** The 401 that makes git-lfs skip `.netrc` was the default, and it makes any other helper erase its token. Only a success under the same user name ended a count of 401s.

**Fix.** The clone asks for the challenge only while `.netrc` has an entry. A success also ends the count of the login that was last refused on its connection.

**Cost.** After a new `.netrc` entry, `git lfs lock` is refused until the next fetch or `git causal` command. Behind a proxy that
opens a connection per request, the tenth command still fails.

**Test.** `TestClientWithItsOwnHelpersKeepsItsTokenAtItsFirstLock`, `TestNetrcEntryOfAnotherLoginFailsNoStockCommand`.

**Failed attempts and rejected options.** Ending all counts of an address at its next success was rejected: behind NAT, other users would keep a loop alive for ever.

**Still open.** Both costs: `TestKnownIssueStockLockIsRefusedAfterANewNetrcEntry`, `TestKnownIssueTenthChallengeIsFinalWithAConnectionPerRequest`.
