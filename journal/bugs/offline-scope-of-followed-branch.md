# Offline, a release branch used the locks of `main`

**Found by** a model tester of the client.

**Symptom.** After the manual's preparation and an offline switch, `status` called a file that another user holds on the release safe, and `unlock` released the lock on `main`.

**Cause.** A clone knew the scope only of a branch on which an online command had run, and took the default scope for any other.

**Fix.** `download` stores the scopes of the trunks and of the followed branches, and refreshes their views. That costs one request, and one per followed branch and scope if the repository has several scopes. If no known branch contains the base revision and the clone knows several scopes, the command asks.

Asking on every unknown branch was rejected: most repositories have one scope. So a clone that has seen only one scope, and has not run `download` since another was created, still assumes the default.

**Test.** `TestOfflineSwitchUsesTheLocksOfTheNewScope`.
