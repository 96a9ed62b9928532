# An absent binary file named like a sidecar could not be locked

**Found by** a model tester of recent fixes. A regression of the rule that an absent `.meta`, `.uid` or `.import` file is mergeable.

**Symptom.** The merge of a release that had added `model.ckpt.meta` could not land. The push asked for a lock, and the lock was refused.

**Cause.** The lock was refused by the suffix alone, while a push is classified by its content.

**Fix.** The rule applies only if the file's owner exists or has a link, and the file lacks `merge=lfs`.

**Limit.** A binary sidecar of such an owner outside Git LFS still needs the attribute `lockable` or `binary`, which the refusal advises.

**Test.** `TestAbsentBinaryFileWithASidecarSuffixCanBeLocked`.
