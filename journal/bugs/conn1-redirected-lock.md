# CONN1: behind a redirect, `lock` succeeded for a held file

**Found by** a model tester of proxies and stock clients.

**Symptom.** The remote's URL answered 301. `git causal lock` printed "Locked" for a file that another user held, and `causald`'s commands succeeded without effect.

**Cause.** net/http turns a POST into a GET after 301, 302 and 303. `GET {R}/locks` has the shape of a grant, and nothing compared the reply with the request.

**Fix.** `client.New` gives every HTTP client a policy that repeats the same request after 301 and 302, so `git causal` works where Git does. A redirect
that would drop the credentials or leave TLS, a 303 of a write, and one of a body that cannot be sent again are refused with the new address.
Refusing every such redirect was simpler, but fails the usual HTTP-to-HTTPS rule for no reason.

`git causal` also checks that a grant names the user and exactly the requested files, and otherwise reports an unknown outcome. That check is
not in package `client`, because the fault test uses that package, and a wrong grant must reach its checker as a grant.

**Tests.** `TestLockThroughARedirectGetsTheServersAnswer` and `TestLockListIsNotTakenForAGrant` in `test/artist`;
`TestRedirectThatWouldChangeAWriteIsRefusedWithItsLocation` in `client`.
