# `submit -m` moved a submodule back

**Found by** a model tester of clients.

**Symptom.** A user had pulled inside a submodule. Another recorded a later commit of it. The first user's next `submit -m` undid that.

**Cause.** A checkout was stale only if the reflog of the superproject had recorded it.

**Fix.** It is also stale unless it descends from the recorded commit.

**Cost.** A switch of a submodule to a diverged branch needs `git add`. Testing
only for an ancestor was rejected: a new commit on an outdated checkout undoes the update too.

**Test.** `TestSubmitCommitsAnUpdatedSubmoduleButNotAStaleOne`.
