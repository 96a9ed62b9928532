# The signs of a save over an omitted version missed one, and refused a valid edit

**Found by** two model testers.

**Symptom.** In a sparse checkout with patterns, an export replaced a colleague's binary that the user had never had. In a clone with a cone,
`prune`, `git add` and `git reset` made `submit` refuse a valid edit as a save over a placeholder.

**Cause.** The check needs two of three signs. Patterns have no cone, which hid one. A prune and a reset each fake one.

**Fix.** An entry that the previous index omitted, and that has no stat data, counts as outside the cone. The hook of the index records such a save, also when the cone becomes wider.
So a clone with that hook no longer combines the two other signs inside the cone. A clone with its own hooks still does, and can get the needless refusal.

**Cost.** One more pass over the index's entries in a sparse clone, without I/O.

**Tests.** `TestSaveOutsideSparsePatternsIsNotSubmitted`, `TestEditThatWasUnstagedAfterAPruneIsSubmitted`.
