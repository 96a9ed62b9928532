# A hotfix that was pushed with its release joined `default`

**Found by** the model that fixed RULE1, while it looked for the same mistake elsewhere.

**Symptom.** One push had a release, and a hotfix that forks from a new commit below the release's tip. The hotfix joined `default`,
so one file could be held on both. A release that was already pushed had the same fault while `main` was still at its cut.

**Cause.** The fork point was the newest commit that the server had before the push.

**Fix.** The push is refused if a new branch would inherit another scope than that of a branch with which it shares new first-parent
commits. The refusal offers to push either branch first. Commits that are also on a branch of `default` need no choice.

**A wrong guess.** The first plan was to let the hotfix join the release. But a new `develop` from which the release was cut has the same
history, and a branch never leaves its scope. The import refuses this shape for the same reason.

**Cost.** Such a push takes two pushes. A push of several branches reads their new first-parent commits once more.

**Test.** `TestBranchThatSharesNewCommitsWithAReleaseInOnePushNeedsAChoice`.
