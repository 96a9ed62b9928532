# CLI8: from four files on, the advised retract voided a whole branch

**Found by** a model tester of large operations.

**Symptom.** Bob locked four of six files that Alice had edited. The retract that he was told to ask for had no path, and voided all six.

**Cause.** To keep the line short, the advice replaced the paths by their common directory, and by nothing for the root.

**Fix.** The advice names every path. That alone was not enough: long commands are abbreviated with `--more=ID`, whose arguments are stored on the
computer that printed them, and a retract is often run by someone else. A retract is therefore never abbreviated.

**Cost.** For hundreds of files the printed line is long.

**Test.** `TestAdvisedRetractOfManyFilesVoidsNoOther` in `test/artist`, in which the author runs the line that the other user got.
