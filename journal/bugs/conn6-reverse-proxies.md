# Three failures behind a reverse proxy

**Found by** a model tester of clients and connectors.

**How it showed.** nginx refused LFS transfers. A dead replica's proxy that answered 404 stopped failover. `git causal` was refused by a proxy
that needs a header.

**Cause.** The batch reply echoed `Authorization`, and git-lfs added the one from `http.extraHeader`. Any status below 500 counted as a live replica's answer.
The API client read no `http.extraHeader`.

**Fix.** The echo is named `Causal-Authorization`, and links honour `X-Forwarded-Prefix`. With several replicas, a 404 that is no refusal
is a transport failure, with an unknown outcome for a write. Each replica gets the headers that Git would send it.

**Cost.** One Git process per contacted replica, for users who have such headers.

**Test.** `test/artist/reverseproxy_test.go`.

**A fault of the first fix,** found by a model tester of connectors. With `authenticated: true`, git-lfs never added `Authorization`, and looped behind a proxy
that requires it. The reply now omits that field (`TestLFSTransfersPassAProxyThatRequiresAuthorization`). The echo stays, so that first uploads are not sent twice.
The echo then [followed redirects](conn6-redirected-token.md), and was removed.
