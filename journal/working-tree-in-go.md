# The index, the scan and the checkout in Go

**Problem.** With 200,000 files checked out, `lock --sync` took 3.4 s and 67 processes. An update copied the index, refreshed the copy against the whole tree,
ran `git status` and `git read-tree` over everything, and refreshed again. That last refresh made Git LFS hash each file that had just been written.

All times below are from a shared machine with 32 cores, at a load of 80 to 140 unless stated, in office c (a trip of 81 ms), so compare them only with each other.

## Steps of `lock --sync`

| Change | Gain by itself, from one traced run each |
|---|---|
| Index in Go, update of only the differing paths, LFS content from the store (with the in-process object layer) | 3.4 s to 1.1 s, and 9 processes |
| Scan only the groups of the files that are behind, and the carried files | 460 ms to 3 |
| Fetch the LFS pointers with their commits | One trip less: 94 ms |
| Decode the index during the first request; keep its previous version for the record of placeholders | 47 ms and 36 ms |
| Skip the entries inside the cone by a search; collapse nothing without copying | 42 ms and 42 ms |
| Touch the memory of the edited copy during the requests; hash a chunk while the next is written | 64 ms to 30; 46 ms to 41 |

Alternating runs, at a load of 280 to 400:

| ms | Before | Now | Target | Trips alone |
|---|---|---|---|---|
| `lock --sync` | 4,768, 4,914, 4,972 | 495, 670, 554 | 400 | 243 |
| With a carry | 5,232, 5,210, 5,815 | 714, 775, 826 | 600 | About 410 |
| A handoff, from the exit of the holder's `submit`, which follows the release | | 415, 420, 398 | 500 | |

Later runs at a load of 87 to 115 were no faster: 526 to 606 ms, and 763 to 979 with a carry. So both targets are missed here, and no idle machine was measured.
One such run spent 55 ms writing the index, 56 in `git index-pack`, 34 on the local changes and 34 in the two ref updates. A sync starts 7 processes.

2 GiB of random bytes from a local replica took 5.8, 7.6 and 6.6 s in at most 27 MiB, where one hash and one copy took 4.7, 6.0 and 4.5 s: 1.2 to 1.5 times.
The next `git status` took under 10 ms, because the file has the mtime of the start of its copy and so is not racy.

Decoding 200,000 entries takes 17 ms, and an edit with encoding and checksum 38 ms (`BenchmarkLargeIndex`, before the last row). In a new process each costs two to three times that, mostly in page faults.

## Decisions

**A temporary index of only the affected files.** Git still runs the user's filters and text conversions, in one `checkout-index` or `update-index`. That index has the
attributes files above those paths, and for hashing the staged versions. `git hash-object` was rejected: it does not load the index, which `text=auto` consults for a file that was committed with CRLF.

**Racy entries are verified, and zeroed only as a last resort.** Zeroing each one is safe for Git, but the recorded size is also the evidence that a file is a placeholder, and a zero makes Git LFS hash the file again.
Comparing nanoseconds would spare that read, but Git compares seconds, and the new index must be right for Git. The new index gets the time of its lock as its mtime, so a save after the verification is never older than the index.
A file that was saved in the last 20 ms is read only after that tick, since a second save in it could keep the mtime.

**Extensions.** The cache tree is invalidated along the changed paths, and completed by comparing those directories with the target tree, which needs no hashing. The split, the offset tables and the fsmonitor token are dropped, and Git rebuilds them.

**Pointers come with the commits.** Every fetch takes a read barrier, on purpose ([a lagging follower](bugs/sec2-lagging-follower.md)), so that stays. Asking for the heads' blobs by id would cover only the requested files, and not the rest of a pull.
With `blob:limit=256` a blob costs less than the trees that lead to it. The server sends them whole, since a blobless clone may lack a delta's base.

**The grant does not overlap the checkout.** That would save about 80 ms, but a save or a kill would then leave a lock on a stale file. For the same reason a carry is pushed after the working copy has moved.

## Wrong guesses

- Resolve-undo records looked optional. `abort` reads them to tell a resolved conflict from an edit.
- `filepath.Localize` looked like the check for a safe path, but it refuses names that are not UTF-8.
- Treating a file on disk outside the cone as checked out, as Git does, let `download` widen the cone over it. That step reads the stored bits.
- The absence of a blob is one sign that a file outside the cone was never seen, and small blobs now arrive by themselves. For those the previous index decides.

## Limits

After this code stages a file in a sparse index, `git fsck` of Git 2.56 reports the trees of the staged change as missing, until Git next writes the index or the change is committed. Git's own writes store those trees.
As in Git, a file that an update adds outside the cone shows as deleted if the user has a directory at its path.
No test runs on a file system that ignores letter case, or has coarse times.

**Tests.** Packages `gitindex` and `checkout` compare with both versions of Git. `TestSavesDuringEachMainCommandAreNeitherLostNorHidden` saves at seeded times.
