# A resumed clone deleted files above or below its own

**Found by** a model tester of the client.

**Symptom.** A file where `HEAD` has a directory was gone, and the reverse.

**Cause.** The check looked only at equal paths.

**Fix.** It refuses those too, and uses the update's check for equal paths. Git still writes the first checkout, because a write through the update lists every file of a sparse clone. So a file that is created during that checkout, at one of its paths, is replaced as by `git clone`.

**Test.** `TestResumedCloneKeepsFilesAboveAndBelowItsOwn`.
