# After `git remote set-url`, `git lfs lock` locked in the old repository

**Found by** a model tester of clients.

**Cause.** The `lfs.url` that `setup` wrote was updated only while it named a replica of the current remote.

**Fix.** Each command, fetch and credential request replaces a stored endpoint that the clone once had. git-lfs has chosen its URL before it
asks for credentials, so that request is refused once.

**Test.** `TestStockLockFollowsANewRemoteURLInACloneThatOverridesTheLFSURL`.

**Rejected.** A new key that records the written value would be absent from existing clones. The sender policy's key already exists for each endpoint.
