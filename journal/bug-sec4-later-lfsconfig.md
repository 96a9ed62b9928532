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
