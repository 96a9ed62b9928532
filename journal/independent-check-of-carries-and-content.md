# Independent check of carries, content checks and advice

A tester who wrote none of it ran seven scenarios against `causald dev` with Git, Git LFS and `git causal`, and read the parsers of package `reference`.

## Finds

| Find | Seen in | Rule | Test |
|---|---|---|---|
| A move hid the files that had changed with an asset. The sync that had asked about a texture took the moved asset alone, with no question | A run | A file's commits include those of the paths that the carry's stored moves took it from | `TestSyncOfAMovedFileAsksAboutFilesThatChangedWithItsEarlierPaths`, `TestDecideCountsTheCommitsOfEarlierPaths` |
| The same for an asset that its branch had added. That first fix missed it, since the plan lacks the source | The new test | An added file also has the commits of each path that was added and removed again, and that shares a commit with it. This only adds candidates | The same |
| A COLLADA file was carried without `R&amp;D.png` and `old%20paint(1).png`. Only one fully escaped spelling was searched for | A run | Decode the content | `TestModelNamesATextureInAnySpellingOrIsIncomplete` |
| An MTL file in Windows-1252 was carried without `béton.png` | A run | A text model that is not UTF-8 is incomplete if a candidate's name is not ASCII | The same |
| Blender frames with under three digits, and UDIM tiles of other models, counted as not referenced | Reading | A model that may name a candidate's series, and does not name the candidate, is incomplete | `TestModelThatNamesOneImageOfASeriesIsIncomplete` |
| Advice that repeats a message with a line break stayed POSIX for cmd.exe | A run | The repeated message is one line | `TestRepeatedSubmitWithAMultilineMessageIsTranslated` |
| A damaged Unreal package could copy a name of megabytes once per import | Reading | A name has at most 4,096 bytes | `TestUnrealPackageWithAnOverlongNameIsOfUnknownFormat` |
| The cure of `not_lfs_pointer` commits the working file, with any later edit | A run | Not fixed, since the server cannot see the working file. The refusal now says so, and it is a known issue | |

How often the new rules ask was not measured, and their model files are synthetic.
An asset that its branch added and then moved, leaving a redirector, was not tried.

## What held

- The question about related files and its first answer, from a subdirectory, for `Bob's R&D 100%^ $é [1].max`. The Windows forms were read, and not run.
- The refusal of a converted binary file and its cure, from a subdirectory with a space and an accent. An empty file at an LFS path is accepted.
- `rescue` on a rebased branch: the advised merge kept the pushed version.
- The web's retract of a move lists both paths, refuses another user, and shows its notice once.
- An import reports a file that a branch recreated while the trunk moved it, and adopts new files at paths whose delete their branch has.
- Reading found no panic in a parser. None was fuzzed.
