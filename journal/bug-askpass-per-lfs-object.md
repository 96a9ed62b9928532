# git-lfs ran `GIT_ASKPASS` twice per object

**Found by** a model tester of the scope and access fixes.

**Cause.** [Actions had no credentials](bug-conn6-redirected-token.md), and git-lfs does not cache the answers. Links also had the repository's
lower-case name, which an `http.URL.extraHeader` for `Game.git` does not match, so those transfers failed.

**Fix.** Links keep the request's spelling. A request with no sign of a proxy gets `Authorization` back, which git-lfs drops at a redirect to another host.

**What remains.** Behind a proxy the prompts remain, because nginx refuses a duplicate of the header from `http.extraHeader`.
A proxy that uses HTTP/1.1 and adds no forwarding header is not detected, and gets that duplicate.

**Tests.** `TestDirectLFSTransfersDoNotRunAskpass`, `TestLFSTransfersKeepTheSpellingOfTheRepositoryURL`.
