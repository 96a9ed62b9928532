# An amend of a fast-forwarded submit was acknowledged and dropped

**Found by** a model tester of submits.

**Symptom.** After a stock submit that needed no rebase, a file was amended out of the commit. The next submit succeeded and left it.

**Cause.** The server and the client looked only for amends of copied commits. A stock submit moves no remote-tracking ref, so the check for a rewritten branch missed it too.

**Fix.** After an overlap, the server searches the branch's commits for the same authorship, and the client repeats its check on the fetched tip.

**Cost.** A refused submit of a rewritten commit reads the commits that the branch has gained.

**Test.** `TestAmendOfAFastForwardedSubmitLandsByTheAdvice`.
