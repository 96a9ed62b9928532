# `git causal abort` kept incoming files that Git had put in a renamed directory

**Found by** the model test, seed 4101087.

**Symptom.** Alice had renamed a directory, and `git merge` moved another branch's new asset and sidecar there. She staged the sidecar and aborted. It stayed, without its asset.

**Cause.** The abort repeats the merge to tell its files from the user's. It did so with `merge.directoryRenames=false`, so the relocated files looked like hers.

**Fix.** That repetition uses the user's setting, as the operation did.

**Test.** `TestAbortRemovesTheIncomingFilesThatGitPutInARenamedDirectory`.
