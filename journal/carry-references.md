# A carry is complete, or asks

## Problem

A carry took the added files whose names or GUIDs were words in the asset's bytes. That misses references that are reversed (a map does not
name its external actors), binary (a lightmap's GUID) or compressed. A submit then put the asset on the trunk without its files, and
nothing said so. Taking whole commits had published unrelated work ([private carries](private-carries.md)).

## Decision

The candidates of a file are those that its branch added, and those that one commit changed together with it or with its sidecar. A known format gives
all of its references. Any other keeps the search for names, and the user chooses about the candidates that it does not find.
`reference.Branch.Decide` is that rule, without I/O.

Options were compared by argument unless a figure is given.

| Question | Option | Verdict |
|---|---|---|
| Should a known format also be searched for names? | Yes | With co-changed files as candidates, an object called `Door` would publish an unrelated edit of `Door.prefab`. |
| | No | Chosen. |
| Who says that a candidate is an asset which the parent lacks? | Local attributes and blob ids | Wrong after a squash, and for binary files without an attribute. |
| | The server, in one more plan request | Chosen. It is sent only if an unknown format has candidates left. |
| Does `--take` answer? | Yes | Users type it for moves, and either meaning would be a guess. |
| | Two flags, and the setting `causal.related` | Chosen. The end-to-end tests and the benchmark set `without`, since their assets have no format. The model test asks. |
| Does the question list the related files of related files? | Yes | It would download every candidate before the user has chosen. |
| | No, and its advice says that more may come | Chosen. `status` lists them before anything is published. |
| Where is the answer kept? | In the edges of the carry's record | Chosen. A later sync or submit plans the carry again, and keeps the edges of held files. They go through one referrer, so they stay linear. |
| Two unknown files that the user names together | No question, since both come | An edit of one would publish it without the other. It asks. |

## How often it asks

A temporary program cut each first-parent history into branches of four commits. It ran package `reference` on the real bytes for every asset that
a branch modified, as one sync from the branch's last commit, and followed the references. Binary files, engine assets and models counted as lockable.
There was no server. The snapshots lack LFS content and files of 4 MiB or more: 1,019 such syncs were skipped, and such a dependency counted as having no references.

| History | Syncs | Had a candidate that was not taken | Asked | Took other assets | Of those, a co-changed one | Took over 100 |
|---|---|---|---|---|---|---|
| Sixze/ALS-Refactored (Unreal) | 2,333 | 2,251 | 0 | 1,262 | 1,195 | 21 |
| 2CanGames/Perennial (Unreal) | 189 | 188 | 0 | 100 | 97 | 0 |
| MichalBan/Fighter and AddisonAV/UnderCooked (Unreal) | 76 | 75 | 0 | 4 | 2 | 0 |
| Unity-Technologies/com.unity.multiplayer.samples.coop | 1,720 | 1,679 | 0 | 576 | 475 | 2 |
| UnityTechnologies/open-project-1 | 467 | 462 | 1 | 237 | 145 | 15 |
| godotengine/tps-demo | 742 | 728 | 3 | 128 | 75 | 0 |
| godotengine/godot-demo-projects | 4,399 | 4,319 | 183 | 986 | 901 | 0 |

Without any known format, nearly every sync would ask. With them, 4 of 5,527 did in the seven game histories. COLLADA and OBJ were added after the first run, in which
tps-demo asked 8 times. No format was added for the demo projects, where 4.2% ask. Of those 183, 163 come from `.scn`, `.res`, `.tex` and `.vs` files.
The ones that we inspected use FastLZ, which no `.scn`, `.res` or `.vs` file of that history does after 2017. The figures precede the stricter match of textures, which changed none for the two histories that were run again.

## What each format was checked against

| Format | Source | Real files |
|---|---|---|
| Unreal | The engine's source was not available. The tables extend the redirector parser; the external directories follow a third party's notes on `ULevel::GetExternalActorsPath` | All 5,523 package versions parse. Of 9,683 strings in them that name a changed package, 9,681 are found. The other two are a numbered package's own name |
| Unity binary | The header in the open-source readers UnityAsset.NET and AssetStudio | 209 references from binary assets of open-project-1 |
| Unity text | None | Every text asset parses, except one JSON settings file |
| Godot | `resource_format_binary.cpp`, `file_access_compressed.cpp` and `resource_uid.cpp` | Resources of Godot 3 and 4, plain and zstd. A uid from a binary header equals the one in the scene that uses it. Deflate and gzip have only synthetic tests |
| FBX | Blender's FBX parser, in which strings are raw bytes | 112 of the 288 models of open-project-1 name a file of the project |
| Blender | Its detection of gzip and zstd | 24 versions parse. None had a reference to find, so only synthetic files test that |
| glTF, OBJ, COLLADA, media | None | They parse. glTF and OBJ files name their buffers, textures and libraries. No video was among them |

The search of an unknown format ran at 18 to 76 MB/s with 50,000 names and GUIDs, at a load of 70 to 200 on 32 cores. Its profile had 44% in the scan for
binary GUIDs, mostly in map lookups, so that filter grew from 2^20 to 2^23 bits. The machine was too busy to show a gain: 20, 21 and 28 MB/s before, and 34, 18 and 34 after.

## Wrong guesses

- **An Unreal package's tables have all its references.** A data table named six meshes in string cells, which the old search had found. The body is now searched
  for package paths. That also finds two maps that still have the name of the map that they were copied from.
- **A model's texture can be matched by its stem and a dot.** Every `.blend` file names the built-in `forest.exr`, and an object `Cube.001` matched `cube.png`.
  Blender now needs the exact name, and other models an image extension.
- **The listed files are all that `--with-related` takes.** The first end-to-end test took a file that was co-changed with a related one.
- **Only a held file has an answer to keep.** An edited file whose lock was released lost its related files when a submit of other files carried it again.

## Limits

- By the rule, a referenced file that the branch modified only in other commits is not taken.
- References that code builds, Unity's references to a directory, and Unreal's content bundles and external data layers are not followed.

## Tests

| Row | Script | Tests |
|---|---|---|
| N1 | `carry_omits_external_actors` | `TestCarryOfAMapTakesItsExternalActorsAndCoChangedReferences`, `TestUnrealPackageRefersToPackagesAndExternalDirectories` |
| N1 | `carry_misses_binary_guid` | `TestCarryFollowsABinaryGUIDAndAChangedSidecar`, `TestUnityAssetRefersByGUID` |
| N1 | `carry_misses_compressed_reference` | `TestSyncOfAnUnknownFormatAsksAboutRelatedFiles`, `TestModelRefersToTextures` |

The model's oracle now permits the question if the head's revision has another asset that differs from the branch's, and counts the files of a
`--with-related` lock as needing each other. 20 new seeds of 60 steps passed, and followed one of the two answers 27 times.
