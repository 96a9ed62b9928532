# A lock on an absent sidecar separated it from its asset

**Found by** the model test, seeds 5101048 and 5101095 (`sidecar-separated`). `lock --take` moved a texture, and left its `.meta` behind or omitted it.

**Cause.** A user had carried a move, and moved the asset again. Neither the branch nor the trunk had the sidecar at the intermediate path, and an absent
path can be locked. So `status` reported its delete as not locked, and advised a lock. That lock made the sidecar unmergeable with no link, and
other users' carries, which take only links of such a file, skipped it.

**Fix.** An absent `.meta`, `.uid` or `.import` file is mergeable unless its attributes require a lock. `status` reports it as safe, and a lock on it is refused.

**Rejected.** Correcting only `status` would leave the lock possible. A carry cannot move a sidecar that another user holds, because its push is refused.

**Limit.** A lock of this kind that an earlier release granted has the old effect until it is released.

**Test.** `TestAbsentSidecarNeedsNoLock`.
