# The provisional push of a suspended token was replayed

**Found by** the developer who fixed [SEC2](sec2-revoked-token.md).

**Cause.** The replay required only that the token exists. After `recover` it exists even if the lost majority had revoked it.

**Fix.** The replay waits. It lands once the token is resumed, and diverges once it is revoked.

**Cost.** Until then that replica refuses pushes to the branch, and names the user. It still advertises the provisional tip.

**Test.** `TestProvisionalPushOfASuspendedTokenWaitsForItsResumptionOrRevocation`.

**Rejected.** Diverging at once would take a whole office's work off its branches, since `recover` suspends every token.
