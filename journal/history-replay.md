# Replaying real histories

## Problem

The first rule for moves passed the scenario scripts and the benchmarks, and still refused ordinary work. Generated commits
did one thing each; real ones edit, delete and create unrelated files together. We needed real commits, and real packages for
the redirector parser. `causal-bench replay` is the result, and [the guarantees](../docs/guarantees.md#replay-a-real-history)
describe it. No file of these repositories is in this one.

## The redirector parser

| Option | Verdict |
|---|---|
| The text `redirector` in a file of up to 16 KiB (33e25ab) | 3 false positives in the packages below, and it cannot say where the asset went |
| Any export of class `ObjectRedirector` | Wrong for at least 6 real assets: renaming an object inside a Blueprint or a skeleton leaves such an export beside the asset |
| The `DestinationObject` tag of the asset registry section | Wrong for those and for 1 map. It is text, and so served as the independent check |
| **Every top-level export but `MetaData` is a redirector, and one points to an import** | Chosen |

We ran it on every `.uasset` and `.umap` blob in the histories of 13 public repositories that store them without LFS: 21,522 packages.

| Result | Count |
|---|---|
| Redirectors, with the same target as their registry tag | 135 |
| Redirectors according to the parser only | 0 |
| A registry tag in a package that the parser calls an asset | 9. We inspected the exports of 7: each has a real asset |
| Targets that `NamesPath` maps to a path of the same history | 134. No path of that history has the other's name |
| Packages that do not parse | 5. The two that we inspected are textures from before UE 4.0, whose summary has version -2 |

The redirectors have the object versions 510, 518, 522, 1009, 1012, 1013, 1017 and 1018, and at most 3,308 bytes. They came from
intrxx/Obsidian (78), 2CanGames/Perennial (29), Sixze/ALS-Refactored (19), AnetteRana/GGJ2021 (6), and one each from
dyanikoglu/ALS-Community, AddisonAV/UnderCooked and MichalBan/Fighter. A later engine that changes the summary or the tables will
most likely fail to parse, which means no evidence: its renames are then an edit and a new file.

## The replay's design

| Choice | Why | Cost |
|---|---|---|
| First parents only, cut into branches of fixed length | Any history works, and the expected tree after each landing is known | No concurrent edits; a merged feature is one large commit |
| Generated content for pointers and for files over 64 KiB | No LFS objects are needed, and equal blobs stay equal | A redirector behind an LFS pointer is lost, and a carry sees no references in large files |
| Run the first printed advice | It is what a user does, and the only way to learn that advice removes a file | Alternatives are not run |
| A new repository after a divergence | One fault does not hide the rest | The chains start empty again, which hides faults that need old links |
| A separate, permissive check of evidence | The product's detector cannot check itself | It shares the parsers, and does not find missed moves |

## Results

One run each, on one voter. "Before" is 33e25ab. Commit counts differ because a restart skips the rest of a branch.

Merge, squash and rebase in rotation, four commits per branch. "After" is 69b6ca1, the first build with stored moves:

| History | Commits, landings (after) | Refused commits, before and after | Reported moves without evidence, before | After |
|---|---|---|---|---|
| Sixze/ALS-Refactored (Unreal) | 278, 70 | 1, 0 | 719 of 851 | 0 of 397 |
| dyanikoglu/ALS-Community (Unreal) | 58, 15 | 0, 0 | 1 of 2 | 0 of 1 |
| 2CanGames/Perennial (Unreal) | 44, 11 | 1, 0 | 24 of 24 | 0 of 2 |
| Unity-Technologies/com.unity.multiplayer.samples.coop | 339, 85 | 1, 0 | 262 of 1,443 | 0 of 1,266 |
| UnityTechnologies/open-project-1 | 126, 32 | 2, 0 | 217 of 800 | 0 of 774 |
| intrxx/Obsidian (Unreal) | Stopped for time after 108 of 257 landings | 0, 0 | 276 of 1,013 | 0 |

A move counts as without evidence if any of its reported destinations has none. Before, the advice for each of the five refused
commits was `rescue`, which took from 1 to 82 files off the branch. After, no commit or landing was refused, no commit needed another
lock, and every tree was right. One lock needed `--take`.

Other landings. "After" is 9fe7e87, which also has small carries and `merge --squash`:

| Landing | Histories | Build | Landings | Refused landings | Refused commits | Advice removed a file | Wrong trees | Locks that needed `--take` |
|---|---|---|---|---|---|---|---|---|
| Stock squash of eight | Perennial and both Unity ones | Before | 58 | 1 | 5 | 6 | 2 | 5 |
| | | After | 65 | 0 | 0 | 0 | 0 | 11 |
| `git causal merge --squash` twice, then `merge`, of eight | Perennial, open-project-1 | After | 22 | 0 | 0 | 0 | 0 | 0 |
| `take` | Perennial, open-project-1 | Before | 40 | 11 | 3 | 3 | 11 | 0 |
| | | After | 43 | 1 | 0 | 0 | 0 | 0 |

- A stock squash cannot show an edit and its revert, so a later lock is behind. That happened 8 times in the two histories that
  `git causal merge --squash` landed with none. The message says that the edit never landed, although the trunk has its bytes.
  Before has fewer such locks partly because its restarts emptied the chains.
- Before, the refused `take` landings that we read were text conflicts in scripts, data and sidecars that the carry had brought along.
- The one refused `take` landing after is a fault of 9fe7e87. A branch deletes an asset, and later creates another whose `.meta` is
  similar but has another GUID. Once `main` has taken the delete, `git causal merge` reports a conflict in the new `.meta`.
  Three generated commits reproduce it. We suspect Git's rename detection.

## After "record, prove or ask"

Perennial, two commits per branch, all six landings in rotation, one voter. One run each, of about two minutes.

| Replay | Commits, landings | Refused commits | Wrong trees | Other findings |
|---|---|---|---|---|
| Deletes are left unstaged | 44, 12 | 10 | 10 | 0 |
| Deletes are staged | 44, 22 | 0 | 0 | 0; 7 moves, all with evidence |

`submit -m` now asks about every unstaged delete, because an interrupted checkout leaves the same state. The replay ran the first advice, which
restores the file, and so diverged. It now stages its deletes, which is the other answer. The cost is real: an artist who deletes in the
editor meets that question in 10 of these 44 commits. The landing `take` passes `--with-related`, since the replay generates the content of large files.

## Wrong guesses

- We expected the default rotation to show refused landings at 33e25ab, as the study that led to this work had (11 in 172, by
  its own method). It showed none in 465: the refusals came at commits. Refused landings needed squashes of eight commits, or `take`,
  which we added for that reason.
- The first check of advice compared the working copy with the history's tree. In `take`, files are rightly absent until the merge,
  so it now compares the files before and after the advice.
