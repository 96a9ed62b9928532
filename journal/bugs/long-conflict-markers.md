# `status` called a file with long conflict markers safe

**Found by** a model tester of Unity workflows.

**Symptom.** Git writes markers of eight characters for a rename/rename conflict, and any length for `conflict-marker-size`. `status` advised `git add`, and then called the file safe.

**Cause.** The search matched exactly seven characters and a space.

**Fix.** It accepts seven or more. A `conflict-marker-size` below seven is still not recognized.

**Test.** `TestStatusFindsConflictMarkersOfAnyLength`.
