# Which version Blender has in memory

**Problem.** The add-on took the file's size and mtime at the end of a load or a save for the version in memory. In Blender 3.4.1 it then accepted a submit of the old version
after the recovery of an auto save, after a catch-up during a load, and after a catch-up during a save. Each is now a step of `scenario.py`, and failed with the old add-on.

**Rule.** A version is unknown until one of these proves it, and unknown data is outdated: its saves go to a copy, and Submit refuses.

| Event | Proof |
|---|---|
| Recovery | A property of each scene has the signature. `save_pre` removes it, so only the files that Blender writes from its undo buffer have it. Recovered data also counts as unsaved: Blender clears `is_dirty`, so Submit would have omitted it |
| Recovery without that property | None. The add-on says that the version is unknown, and counts the data as unsaved. So it does for a file that was open when it was enabled |
| Load | The add-on saw the same signature before the load, or the file's ctime and mtime precede the last poll of its timer |
| Save | The file's index entry is the same before the save, and after it once `index.lock` is absent. If not, the save moves to a copy and the newer file is checked out again |

| Rejected | Why |
|---|---|
| Read the signature or the time in `load_pre` | A wrong guess: in 3.4 that handler runs after the file was read, and gets no path |
| An id of the save in the file, compared with that in memory | A colleague without the add-on saves a new version with the old id |
| Trust only the add-on's own loads | Every file would be loaded twice |
| Look for auto saves of this file in the temporary directory | Each old one would cause a false alarm, and a moved one would be missed |
| `operator_properties_last`, `window_manager.operators` or the open descriptors, to recognize a recovery | In 3.4's `load_post`, in background mode, all three were the same as after an ordinary load |
| Hold `index.lock` during a save | A crash would leave it, and the catch-up would fail |
| Only mark the data as outdated after an overlapping save | The file on disk is then the edit of the old version, and Reload would make it submittable |

**Recognizing a recovery.** The first version took data without a marker for an ordinary load, on the wrong guess that Blender offers no other evidence. It does.
From 3.6, `load_post` gets the path that was read, which differs from `bpy.data.filepath` after a recovery. Before that, only the field `recovered` of `struct Main` has the fact, with no Python property.
The add-on reads it with `ctypes`, only where the handler gets no path, so only in releases whose layout no longer changes.
The step `recover_auto_save_without_marker` fails without that read. Only 3.4.1 was run: the step passes the newer argument itself, after a reading of a later `wm_files.cc`, and 3.5 is assumed to have the layout of 3.4.

**False alarms** cost one Reload: the add-on is enabled while a file is open; a session is recovered whose last edit precedes its last save; a file has changed just before
its load, or, in background mode, where no timer runs, since Blender started. A marker that reaches a saved file without the add-on has the same effect until the next save.

**Limits.** The load's proof trusts the file system's clock to within 50 ms.
A save stays unverified if Blender quits while the overlapping catch-up still holds the index.

**Tests.** Background mode writes no auto save, so `write_auto_save` builds one. One run under Xvfb used Blender's own `quit.blend` and "Recover Last Session":
the data was current and unsaved with the same file, and outdated after the file had changed.
