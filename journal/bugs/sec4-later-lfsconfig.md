# An `.lfsconfig` that arrived after setup redirected Git LFS

**Found by** a model tester of access control.

**How it showed.** Stock LFS requests went to the host in the new file, with a token from an `http.extraHeader` without a URL.

**Cause.** `setup` overrode only a URL that existed then.

**Fix.** The remote helper looks for the file in fetched commits, before any checkout. The index hook and each command look in the working tree.
If git-lfs would send a header or the token to any host, `setup` overrides the URL in advance.

**Cost.** One `git rev-list` per stock fetch. The checkout of a commit that was fetched past the remote helper can still ask the other host for
objects once, without credentials.

**Test.** `TestLFSConfigThatArrivesAfterSetupIsOverridden`.

**Failed attempts and rejected options.** Always setting `lfs.url` was rejected by reading: it applies to every remote, so a push to a mirror would silently upload nothing there.
`remote.NAME.lfsurl` ranks below the file's `lfs.url`.

**A fault of the first fix,** found by a model tester of connectors. Any unscoped header, or an `.lfsconfig` on any fetched branch, silently kept LFS objects
from a mirror. A clone with a second remote now gets no override in advance, so a fetch past the remote helper can expose its unscoped header. A fetched URL of a
replica is overridden only after its checkout. A needed override prints how to upload to other remotes, and still applies to them (`test/artist/mirrorremote_test.go`).

**Expected failures** in `test/artist/knownissue_setup_test.go` show both effects of a fetch past the remote helper.

**The token leaked with a second remote.** The exception above also covered `Authorization`, and the other server got the user's token in a test. A token now gets the override
in advance in every clone, and the [push check](sec4-push-to-a-second-server.md) protects the mirror (`TestPullByURLWithASecondRemoteSendsNoTokenToTheServerOfANewLFSConfig`).
Other headers keep the exception. Wrapping `filter.lfs.process` would close the rest, but `git lfs install --local`, which CI checkouts run, then fails.
