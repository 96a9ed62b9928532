# An import adopted an edit at a path that the trunk had left

**Found by** a model tester of the operator's tools, with random histories.

**Symptom.** A branch edits an asset and merges the trunk's move of it. The trunk then moves or deletes it. No fork was reported, and two users locked the two paths.

**Cause.** Git applied the edit at the new path, so the merge has a version that no parent has. The branch's parent lacks that path, as the trunk's tip does, so the version counted as a create on top of the head.

**Fix.** Such a version counts as an edit of the parent that has the path. If that parent is off the chain, the file is a fork.

**Failed attempt.** The test for content from another scope takes a version that no parent has for external. It now gets the parent's version.

**A recreated file.** A branch that deleted an asset and created it again, while the trunk moved it, had a new file at the old path, and both paths could be locked. A first import
has no links for the trunk's history, so content cannot tell that from a new file. Ancestry can: a create on top of an absent head is a fork if a merge base of the create and the commit that lacks the
file still has it. That also reports a path that was reused after its move was squashed, which is a false fork, but adopts nothing wrong.

**Tests** in `imports.txtar`: `import_reports_an_edit_that_followed_the_first_of_two_trunk_moves`, and for K30 `import_reports_a_recreated_file_that_the_trunk_has_moved` and
`import_reports_a_recreated_file_that_another_branch_has_moved`.
