# git-lfs ran `GIT_ASKPASS` twice per object

**Found by** a model tester of the scope and access fixes.

**Cause.** [Actions had no credentials](conn6-redirected-token.md), and git-lfs does not cache the answers. Links also had the repository's
lower-case name, which an `http.URL.extraHeader` for `Game.git` does not match, so those transfers failed.

**Fix.** Links keep the request's spelling. A request with no sign of a proxy gets `Authorization` back, which git-lfs drops at a redirect to another host.

**What remains.** Behind a proxy the prompts remain, because nginx refuses a duplicate of the header from `http.extraHeader`.
A proxy that uses HTTP/1.1 and adds no forwarding header is not detected, and gets that duplicate.

**Tests.** `TestDirectLFSTransfersDoNotRunAskpass`, `TestLFSTransfersKeepTheSpellingOfTheRepositoryURL`.

## The returned header reached traces and proxies

**Found by** model testers of the client. `GIT_TRACE` prints the batch reply, and so printed the encoded token. Behind a proxy without forwarding headers,
`git causal submit` could not upload a large file, since it passes its own token in `http.extraHeader`.

**Fix.** No header is returned to a git-lfs that `git causal` has started, or whose credential helper it is.

**Tests.** `TestTraceOfLFSTransfersHasNoTokenAfterSetup`, `TestSubmitUploadsThroughAProxyWithoutForwardingHeaders`.

**Still open** without setup: the trace, `TestKnownIssueStockFetchWithAnAuthorizationHeaderFailsBehindAProxyWithoutForwardingHeaders` and `TestKnownIssueLFSTransfersRunAskpassBehindAProxy`.
A batch request does not show where git-lfs took its credentials from, so the first two need no header where the third needs one.
A ticket in the link was rejected by reading: git-lfs then adds no `Authorization`, and loops behind a proxy that requires it, as it did with `authenticated: true`.

**Cost,** measured by a model tester of the client. With `lfs.cachecredentials=false`, 150 downloads in a clone with `setup` run the credential helper 155 times instead of 2.
Two remedies were rejected by reading. Returning the header to such a clone puts its token in traces again. Overriding the setting in `setup` applies to every remote, against the user's choice.
