# Sending an edit as a delta

## Problem

Every upload crossed to every other office whole, although an edit often changes a small part of a large asset.

## Finding the base

A Git LFS upload has an id and a size, and no path. The push that names the file comes after the bytes must be on a majority.

| Option | Verdict |
|---|---|
| Wait for the push | The transfer would no longer overlap the upload. Not built |
| A header from `git causal` | Stock clients and editor plugins would gain nothing. Not built |
| An index of the chunks of all objects | 60 TB needs billions of entries. Not built |
| The heads of the files that the uploader has locked | Chosen. An edit needs the lock, and starts from the head |

With several locks, the nearest size is often the wrong file, so the first MiB of the 8 nearest is compared with the upload's.

## Encoding

| Option | Verdict |
|---|---|
| Git's delta code, or Zstandard with the base as its dictionary | Both hold the base in memory, and an asset may have many GiB. Not built |
| Chunks cut by content, of about 1 KiB | Chosen. The index has at most about 262,144 chunks, and both sides stream |

Indexing and encoding each run at 1 GB/s on one core. With a tenth of the bytes replaced, the delta is 10.4% of the asset for pieces of
64 KiB, and 13.8% for pieces of 4 KiB. Only the sender hashes chunks, so a seeded 64-bit hash is enough: the receiver checks the SHA-256
of the result, and a collision only costs a second transfer.

Uploads of new content pay for the index if the uploader holds a file of similar size: a millisecond per MB before the first byte leaves.
Assets that are compressed as a whole change in every byte, and gain nothing. No real studio's assets were measured.

The chunks have since been replaced by a comparison with the base, and `git causal` names the base: see `client-transfers.md`.
