# Below a proxy's subpath, every `git lfs lock` failed after setup

**Found by** a model tester of clients.

**Cause.** The credential helper's key has the path, and git-lfs asks Git for the host alone.

**Fix.** `setup` turns on `credential.URL.useHttpPath` for such a replica. Requests to the user's helpers undo it, so a stored token is still found.

**Test.** `TestStockLockIsCheckedBelowASubpath`.

**Rejected.** A key for the whole host would answer for other services on it, and their status 401 would erase the token.
