# The advised `git sparse-checkout add` deleted ignored source files

**Found by** a model tester of the working copy.

**Symptom.** An artist submitted a new directory with an export and an ignored `.psd`. The submit removed the export from disk, and the
advice of a later `lock` deleted the `.psd`.

**Cause.** The new directory was outside the cone. That Git command deletes every tracked directory outside the cone that has only ignored files.

**Fix.** `submit` adds the directories that it creates to the cone. The advice is now `git causal download DIRECTORY`, which runs the
Git command in an empty temporary tree and installs the new files.

**Rejected.** Naming every such directory in the advice can download a huge one, and cannot help in the guide.

**Failed attempt.** Changing the patterns alone and running `git read-tree -m -u HEAD HEAD` fails on a sparse index with "unknown file mode".

**Tests.** `TestSubmitKeepsANewDirectoryInTheSparseCheckout`, `TestAdvisedCheckoutOfADirectoryKeepsIgnoredFilesAndLocalChanges`,
`TestCheckoutOfADirectoryReplacesNoFile`.

**A fault of the first fix,** found by a model tester of the client. Submit changed only the patterns. In cone mode `Art/New` also includes the files directly in `Art`, so
the next update turned those into deletes. Submit now checks them out: `TestNewSubdirectoryDoesNotTurnItsParentsFilesIntoDeletes`.
The wider cone then hid a save over an unseen version, so it follows that check: `TestNewSubdirectoryDoesNotHideASaveOverAnUnseenVersion`.
