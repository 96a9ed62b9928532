# Conflict markers landed in a `-lockable` LFS file

**Found by** a model tester of the chain rule. Two users edited such a file, and one committed Git's conflict between the pointers.

**Cause.** Only edits of unmergeable files had their content checked, although exempt files are the LFS files most likely to conflict.

**Fix.** A changed `-lockable` file is checked too, which reads each such blob. It has no chain, so one more commit corrects the push.

**Tests.** `TestAdviceCorrectsConflictMarkersInAnExemptFile`, and the scenario `conflict_of_pointers_in_an_exempt_file_is_refused_until_corrected`.
