# A registration put a later branch of its name in the wrong scope

**Found by** a model tester of the chain rule. Alice locked a file on a local `hotfix` of a release and deleted the branch
unpushed. Bob's `hotfix` of `main` then joined the release, where he got a file that Carol held on `main`.

**Cause.** A registration was the record of a pushed branch without a ref. It had no owner and no end, and came before the
name patterns and the fork point without any look at the pushed history.

**Fix.** A registration is stored per user. A push or a lock request uses it only if the fork point is the registered
revision, or a later one that was checked in that scope and no rival. `git causal` registers again whenever the branch's
parent or base revision differs from the stored one. Old records count for everyone, under the same test of history.

Two designs were dropped on paper. An owner in the one record lets two users with the same branch name replace each
other's scope between lock and push. Dropping the record with its last lock does not cover `submit`, which registers without one.

**A wrong guess.** With the server fixed, a name reused in one clone still locked in the release. The client took a branch's
parent from the oldest checkout of that name in the reflog of `HEAD`, which outlives the branch. It now ignores checkouts from
before the branch's creation.

**The same mistake elsewhere.** `git push --all` chose the scope of a hotfix before it created the release that the hotfix forks from, which gave
`default`. Such a branch is now checked last (`TestHotfixJoinsTheReleaseThatTheSamePushCreates`). For one that forks from below the release's new tip, see [hotfix-pushed-with-its-release.md](hotfix-pushed-with-its-release.md).

**What remains.** If one user reuses a name at exactly the registered revision and sends stock requests from a clone without setup, the server sees
the same history and uses the registration.

**Cost.** `git causal lock` on an unpushed branch takes two more round trips, and a write if its base revision has changed.

**Tests.** `TestRegistrationOfAnotherUserDoesNotDecideTheScope` and the three after it in `test/artist`.
