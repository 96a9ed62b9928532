# A test removed the temporary directory of running replicas

**Found by** CI: `TestFailingReplayDelaysOnlyItsBranchAndReportsItsCause` failed with "directory not empty", on a commit whose previous run had passed.

**Cause.** The test makes a replay's line merge fail by removing the replicas' `TMPDIR`. A search for `MkdirTemp` suggests that only the merge uses it.
`inotifywait` showed otherwise: `renameio.WriteFile` stages each file there if it is on the target's file system, and repair saves `objectsync.json` that way in the background.

**Fix.** `TMPDIR` names a directory that does not exist until the test creates it, so nothing is removed. The assertions are the same.

**Rejected.** Renaming the directory. That cannot fail, but it would make a concurrent save fail.
