# `-o unlock` released a file that a merge only took from the trunk

**Found by** a model tester of the chain rule. Alice merged `main` into her branch, Bob edited the file on `main` again, and Alice locked it
there. Her push of the branch released that lock.

**Cause.** "Only taken from the trunk" meant equal to the trunk's current tip.

**Fix.** It now means a link at or below the trunk's position. That costs two position lookups per merged file that differs from the trunk.

**Test.** The scenario `unlock_option_skips_a_merged_version_that_the_trunk_has_passed`.
