# A power loss emptied the files and refs that the client had written

**Found by** a model tester of the client, with a copy of an ext4 loop device.

**Symptom.** After `lock --sync` and a power loss, the updated files had 0 bytes, and a submit published them over a colleague's edits. After a submit, the remote-tracking ref was empty, and the clone could not lock or fetch.

**Cause.** The file system commits names before contents. The client synced only its own objects and records.

**Fix.** An update syncs its temporary tree before the first rename. A clone syncs its files before its index gets its name. The index is synced, and Git runs with `core.fsync=all`. The new test then showed that a truncated download makes `git status` fail, so downloads are synced too.

Up to 64 files are synced concurrently. More take one `syncfs` on Linux, one flush of the drive on macOS, and a flush each on Windows. `syncfs` for every update was rejected, because it waits for every other program's writes. Only the code for Linux was run.

**Cost.** Seconds, as the median and range of alternating runs on ext4, on 8 cores at a load average of 45 to 50. The new client also has other fixes.

| Command | Runs | Before | After |
|---|---|---|---|
| `lock --sync` of one asset | 7 | 0.051 (0.028 to 0.095) | 0.049 (0.024 to 0.130) |
| `submit -m` of it | 7 | 0.108 (0.087 to 0.131) | 0.105 (0.074 to 0.150) |
| `merge` of 2,000 small text files | 3 | 0.70 (0.43 to 1.28) | 1.41 (1.12 to 1.74) |
| `clone` of them | 3 | 0.64 (0.62 to 1.81) | 1.04 (0.89 to 1.89) |

A large update now also waits for the disk to write it. That was not measured.

**Limits.** Stock Git and Git LFS still sync nothing of theirs, and Git never syncs its configuration. Directories are not synced, so the order of names rests on the file system's journal. A clone that already has an empty ref is not repaired.

**Test.** `TestPowerLossAfterEachCommandLosesNothing` traces each command's system calls, and truncates every file whose last write no sync has followed. It needs no root. It does not cut the power during a command.
