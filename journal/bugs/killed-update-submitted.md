# `submit -m` published the files of a killed update

**Found by** a model tester of the working copy.

**Symptom.** After a killed `merge`, a submit published without a question what was staged outside the sparse checkout. If a `status` had overlapped the merge, it published all of its files.

**Cause.** The record of the update was compared only with working files. It was erased if none matched, by a command whose scan could be older than the record.

**Fix.** The comparison scans again under the lock of the updates, and takes the staged version of an omitted file or a submodule. The record stays if `HEAD` has moved since the command began.

**Failed.** Comparing the staged version of a file that is on disk made the advice stash an ignored file, which Git refuses.

**Cost.** A second scan, only while such a record exists.

**Tests.** `TestSubmitAsksAboutWhatAKilledWriteHasStagedOutsideTheCone`, `TestOlderScanDoesNotEraseTheRecordOfAKilledWrite`.
