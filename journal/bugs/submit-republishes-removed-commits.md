# A submit published commits again that a forced push had removed

**Found by** a model tester of the client.

**Symptom.** Alice removed a private file from a shared branch with a forced push. Bob, who had her commits, submitted another file, and they were back.

**Cause.** A submit merges whatever the server's tip lacks, and looked only for the user's own rewrites.

**Fix.** A submit asks if it would push commits that the remote-tracking ref once had, that no such ref has now, and that the server has accepted.
The last condition exempts provisional pushes and commits that a restore lost. The first version also asked after a plain rebase of the
branch, which an existing test caught: nothing is asked if the tip has a copy of each commit.

`git merge-base --fork-point` was the first idea. It needs a single merge base, so it was dropped: a pull that merges the new tip leaves two.
For the same reason the advised rebase excludes a generated commit that joins the new tip and the removed commits.

**Cost.** On a branch other than `main`, a submit starts about five more processes, and fetches the tip first if it has moved.

**Limits.** It needs the reflog of the remote-tracking ref, and misses a forced push between the check and the push.

**Test.** `TestSubmitAsksBeforeItRepublishesCommitsThatAForcedPushRemoved`.

**Two faults of the first fix,** found by a model tester of the client:

- It exempted a commit that any remote-tracking ref had, so moving a commit to another branch defeated it. Only the trunks exempt it now: `TestSubmitAsksAboutARemovedCommitThatAnotherBranchHas`.
- Its advised rebase dropped an edit inside a merge commit. A printed revert was tried instead, and also undid commits that the forced push had kept as copies. The user now chooses what to revert: `TestAdviceAboutRemovedCommitsKeepsAnEditInAMerge`.
