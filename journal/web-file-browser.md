# Browsing files and edits on the server's pages

**Problem.** The pages listed only locked or edited files, and a lead retracted an edit without seeing it. A branch can have
2,500,000 files and directories of 20,000, and a page must not delay grants.

## Search

| Option | Verdict |
|---|---|
| A path index per branch | Not built: 12,000 branches, and memory or state that every push must update |
| `gitstore.DiffCommits` against the empty tree | Not used: it cannot resume, and it fills the tree cache that lock requests read |
| A depth-first walk of uncached trees, with a path as its cursor | Chosen. It holds only the trees above the current entry, and the cursor stays valid when the tip moves |

`BenchmarkSearch2500000Files` (25 directories of 20,000 files, the rest of 50; no match), three alternating runs at a load average of 170 on 32 cores:

| Version | Time | Allocated | Allocations |
|---|---|---|---|
| Build and fold each whole path | 1.76, 1.96, 1.84 s | 352 MB | 5,121,000 |
| Fold a directory once, and each name into one buffer | 0.94, 0.97, 0.97 s | 115 MB | 161,000 |

The remaining bytes are the trees themselves. Grant latency during searches was not measured: the machine was too loaded.

## Previews

Every preview is decoded and encoded again, even a PNG. Passing browser formats through would be cheaper, but would send
64 MiB for a thumbnail and give a user's bytes to the viewer's decoder. The header's pixel count is checked before the
decode. The limit of 4,096 × 4,096 keeps the worst case, a progressive JPEG at about 20 bytes a pixel, near 340 MB, so 8K textures have no preview.
`golang.org/x/image` has no TGA, PSD or EXR decoder. The server caches no preview; the browser does.

Downloads and previews take no rendering slot, since a slow client would hold it.

## Offering only accepted actions

The role alone does not decide a retract: a lock, a later edit by someone else, a sidecar or the other half of a move can
refuse it. Repeating those rules in the pages would drift, so each row makes a dry run. The first version put a timeout on all
dry runs, so a loaded replica could offer a refused retract on a page of one row. Now the time limit only stops runs after the 25th.

A release of many locks posts the ids that its confirmation showed, not the filter, so it cannot take a lock granted
meanwhile. The form's size limits that to 1,000.

## Mistake

The first version checked the role of a download in the local state only, whereas Git LFS downloads take a read barrier. Each query of `browse` now takes one.
