# `submit` published a binary that a removed attribute had converted

**Found by** a model tester, from a known issue.

**Symptom.** A binary was committed under `ident` or `working-tree-encoding`. The user removed the attribute, as the refusal advised, but skipped `git add --renormalize`. The server got the converted bytes.

**Cause.** Git takes such a file for unchanged, and the check for that state compared only line ends. `status` did not run it.

**Fix.** The comparison also knows a collapsed `$Id$`. Any other difference counts if the stat data shows that the file was not saved since it was staged, and no conversion applies now. `status` runs the same check.

**Cost.** `status` reads the start of each changed file, and all of an unpushed binary outside LFS.

**Test.** `TestSubmitRefusesABinaryFileThatARemovedAttributeHasConverted`.
