# Deleting a branch called a live edit abandoned

**Found by** a model tester of large requests. A branch had edited five files, and another branch had taken the last. Its deletion listed
all five and advised `retract --branch`, which voided the live edit.

**Cause.** Only the first four files were looked up on other branches. The rest were reported as on none.

**Fix.** Every listed file has been looked up on every branch of the scope. At a limit of 250,000 lookups the search omits the
remaining files and says so.

Reading what the advised command selects showed two more ways to void a live edit. With a path, it voids all of the branch's edits of that
file, although another branch may have an earlier one; the advice then names the first stranded revision. Without paths, it also
covers an earlier branch of the same name; that form is now advised only if the list has every unlanded head of the name.

**Cost.** With 12,000 branches the limit allows 21 stranded files, and the deletion reads five times as many as before. A notice of more than five
files also reads the index of unlanded heads.

**Tests.** The three in `test/artist/strandededits_test.go`.
