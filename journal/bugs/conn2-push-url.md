# A push URL bypassed the working copy check, or blocked locks and pushes

**Found by** a model tester of clients and connectors.

**How it showed.** With a push URL under another host name, `git lfs lock` took a stale file. With a token in it, every lock failed. With a second,
non-HTTP push URL, every `git push` failed.

**Cause.** git-lfs sends lock requests to its upload endpoint, and `setup` knew only the fetch URL. Git gives every push URL to the remote's one helper.

**Fix.** `setup` and each fetch set `remote.NAME.lfspushurl` to a replica, and `setup` moves the token. `git causal` pushes to the replica's URL.
A further push URL that is not HTTP is refused with the commands that make it a remote.

**Cost.** Such a mirror needs its own `git push`.

**Test.** `TestPushURLWithAnotherHostNameLeavesStockLocksChecked`, `TestSetupMovesATokenOutOfThePushURL`, `TestSecondPushURLBecomesARemoteOfItsOwn`.

**Failed attempts and rejected options.** `lfspushurl` alone still granted the stale lock: git-lfs applies `pushInsteadOf` to it too. A longer rule now maps the endpoint to itself.

**A fault of the first fix,** found by a model tester of connectors. Any host with the same repository name counted as this cluster, and got no LFS objects.
`setup` now asks it for its replicas (`TestPushURLOfAnotherClusterGetsLFSUploads`). A 401 or 403 that is not a replica's refusal shows another server too
(`TestPushURLOfAnotherKindOfServerThatRefusesSetupGetsLFSUploads`). So does that of an authenticating proxy of this cluster, for which the user has no stored token: stock locks through it are then unchecked.
One that is unreachable, or a replica that refuses, still counts as this cluster (`TestKnownIssuePushURLOfAnotherClusterThatRefusesSetupGetsNoLFSUploads`).
