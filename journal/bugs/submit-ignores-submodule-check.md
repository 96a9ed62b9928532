# `submit` published a submodule commit that no server had

**Found by** a model tester of clients. It ignored `push.recurseSubmodules=check`, and recursive clones then failed.

**Cause.** A submit pushes with `--no-recurse-submodules`, because its refspec means nothing in a submodule.

**Fix.** Where the user's settings make `git push` check or push submodules, `submit` checks them and prints the push to run. Without such a setting it publishes the commit, as Git does.

**Test.** `TestSubmitHonorsTheCheckForUnpushedSubmoduleCommits`.
