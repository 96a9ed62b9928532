# A redirected LFS transfer sent the token to the other host

**Found by** a model tester of connectors, in the fix of [CONN6](conn6-reverse-proxies.md). No release had it.

**Symptom.** A proxy redirected a download to another host, which received the user's token in `Causal-Authorization`.

**Cause.** git-lfs drops only `Authorization` at a redirect to another host, and copies every other header of the action.

**Fix.** `Causal-Authorization` is gone. git-lfs gets actions without headers, and authenticates a transfer as it does a batch request.
Other clients get `Authorization`, as from the releases.

**Cost.** With a token in the remote's URL, git-lfs may get status 401 for a clone's first transfers, and sends them again.

**Tests.** `TestRedirectedLFSTransferSendsNoTokenToTheOtherHost`. `TestLargeLFSUploadAuthenticatesWithATokenInTheURL` guards the repeated upload.

**Rejected.** A signed ticket per object would still give the other host that object, and needs a key.
