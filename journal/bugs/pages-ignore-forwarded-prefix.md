# Below a subpath, nobody could sign in to the web pages

**Found by** a model tester of clients.

**Symptom.** The form at `/vc/ui/` posted the token to `/ui/sign-in`, outside the mount.

**Cause.** Absolute links, redirects and the cookie's path ignored `X-Forwarded-Prefix`.

**Fix.** They start with the header's cleaned and escaped path. `/ui` and `/ui/REPOSITORY` have their own redirects, because those of
`http.ServeMux` lack the prefix.

**Rejected.** Relative links alone cannot set the cookie's path.

**Test.** `TestPagesStayBelowTheForwardedPrefix`.
