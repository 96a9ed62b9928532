# Independent check of the artists' tools

Read-only files, the Blender add-on and `git causal ui` were read against their documents by someone who wrote none of them, and then run on local clusters
with Chromium and Blender 3.4 in background mode. Most faults were found by reading. The page's unit test aside, each new test was also run against the old code, where it fails at its first new check.

## Faults

| Fault | Rule now | Test |
|---|---|---|
| A button acted on whichever branch was current when its job ran. A result's remedy, such as a reset or `--overwrite`, stayed valid after a commit or a switch | A request names the branch that the page showed, and a result's remedy also its commit. They are compared when the job gets its turn | `TestClickActsOnlyOnTheStateThatItWasMeantFor` |
| A submit that waited behind another job published a save from after the click, and released the lock | The size and mtime of each named file are compared too | The same |
| A cleared box was checked again after a reload, in another tab, or once its file had been absent for a moment | Choices are in `localStorage`, and only a submit removes any | `TestSubmitPublishesExactlyTheCheckedFilesInEveryTab` |
| A sidecar with a cleared box was submitted with its asset | Its box is checked and disabled while the asset's is checked | The same |
| Each tab had a stream, and a browser opens six connections to a host. Each start of `git causal ui` opens a tab | One tab holds a Web Lock and relays the stream | The same |
| Git's temporary file for a merge driver caused the desktop alert ".merge_file_hIOYfV cannot be submitted yet" | Events of that prefix are no saves | `TestTemporaryFileOfAMergeDriverIsNoSave` |
| Blender: if the backup of a newer file failed, as on a full disk, its truncated copy replaced that file | A backup counts once it is complete. Otherwise the file is renamed for the duration of the save | `scenario.py`, `wait_and_catch_up` |
| Blender: Submit omitted unsaved painting, also in a packed image, and released the lock | It refuses, as Reload does | The same |
| Blender: a remedy stayed valid on another branch, commit or working copy | It is discarded | The same |
| `git causal status` reported an edit that Git missed, and `git pull` then overwrote it | A scan clears the mtime of that entry | `TestScanRevealsAnEditInTheSecondOfItsEntrysCtimeToGit` |

Refusing to queue a submit at all was rejected: a download can take many minutes. "Submit all changes", above 1,000 files, names no file. So it sends a digest of the path, size and mtime
of every change in the status that the page showed, and its job runs one more status to compare (`TestSubmitOfAllChangesRefusesChangesThatThePageDidNotShow`).

## The second after a mode change

The reported gap is real. After `unlock`, a write through an older handle with the same size and a restored mtime was absent from `git status`, and `git pull` overwrote it.
Such a write changes only the ctime's nanoseconds, which this Git ignores. So any entry that Git accepts before the write, it also accepts after it, unless the entry is racy.

| Rule | Verdict |
|---|---|
| Hold `index.lock` until the second has ended, and then hash | It closes the gap. It costs each submit and unlock 0.5 s on average, which is the whole target of a submit, and fails other Git commands meanwhile |
| Leave the entry stale for the next command | A `git status` in that second opens the gap again. `git reset --keep` and libgit2 would be wrong after every submit |
| Give the index the file's mtime, so that the entry is racy | Git would hash every newer file, which after an unlock can be the whole project |
| Replace the file by a read-only copy | The handle would write to an unlinked file, so every such save would be lost |
| Invalidate the entry when a scan sees the edit | Built. It ends the gap at the next `status`, but not if stock Git comes first |

A second look, with `read-cache.c`, found no better rule. `ie_match_stat` reads the content only if the stat data differs, or if the entry's mtime is not older than the index file.
The ctime takes no part in that race check, and a refresh replaces a stale or smudged entry with the file's stat data. So whatever we store, a `git status` in that second stores an entry that
hides the write. A complete rule must therefore keep Git out of the index, or every writer out of the file, until the second has ended.

| Further rule | Verdict |
|---|---|
| Smudge the entry to size 0, as Git does | It is a stale entry, with the same gap after a refresh |
| Store a future mtime, so that only this entry is racy | The mtime then differs from the file's, which is again a stale entry |
| A detached process holds `index.lock` for the rest of the second | Complete and without a wait, but `git causal submit && git pull` would fail |
| A detached process hashes again after the second, or changes the mode later | The first misses a pull within the second. The second only moves the gap |
| Wait only if a lease shows an open handle | Linux only, and root can open the file afterwards |
| The immutable attribute | It needs root, and Git could not replace the file |

The rest stayed a known issue, until [the first rule was built](second-of-a-mode-change.md). The write must bypass the mode, keep the size and restore the mtime within that second, and Git has the same gap after each checkout.

## Fixed later

The add-on identified the version in memory by the file's size and mtime at the end of a load or a save. That was wrong after Blender's "Recover", and if a catch-up overlapped the load or the save.
[Another entry](blender-version-in-memory.md) has the rule that replaced it.

## What held

- Without `CAP_DAC_OVERRIDE`: `stash`, `pull`, `switch` and `reset --keep` between commands, and a save by rename that keeps mode 0444.
- On the page: a wait across restarts of the leader and of the office's replica, with a submit of other files meanwhile; a forced release with markup in its reason; names with brackets, spaces and decomposed Unicode.

Linked libraries and Save As were only read. A catch-up of a library does not reload it, which loses no edit.
