# `setup` left lock verification on, and wrote global hooks

**Found by** a model tester of clients and connectors.

**How it showed.** The push of a valid carry was blocked by git-lfs. Four hooks appeared in a directory that all of the user's repositories share.

**Cause.** `lfs.URL.locksverify` outranks the general key. `git lfs update` follows any `core.hooksPath`.

**Fix.** `setup` turns the key off for the server's URLs too. It skips a hook directory that the clone does not set, and prints the command.

**Cost.** None. git-lfs itself may still install its hooks there later.

**Test.** `TestSetupTurnsOffLockVerificationForTheURL`, `TestSetupWritesNoGlobalHooks`.
