# A second import misjudged an adopted edit

**Found by** a model tester of the operator's tools.

**Symptom.** A squash of the continued branch needed `--overwrite`. A fork named the trunk instead of the adopted branch.

**Cause.** The trunk is checked before the branch's new edits. The report took every stored head for the trunk's.

**Fix.** The head is not passed over if its branch descends from it and ends on a version that the trunk links. A fork names the branch of an unlanded head.

**Tests.** `second_import_accepts_the_squash_of_an_adopted_edit_and_its_successor` and the next script of `imports.txtar`.

**Rejected.** Checking branches first: a fork drops a suffix of the new links, so the trunk's must come first.

**Left.** If the source has deleted the squashed branch, nothing connects the edits, and the import needs `--overwrite`.

After a fork of an adopted edit, the trunk lacks a committed edit, so its lock must be refused. Dropping the stored link would lose an edit of the chain.
`trunk_locks_a_forked_file_after_the_retract_of_its_adopted_edit` follows the documented cure.
