# Blender submitted another state than the open scene, or undid a newer edit

**Found by** a model tester of access, in a Blender with a window. The add-on's tests used background mode, which never clears `is_dirty`.

| Trigger | Cause | Fix |
|---|---|---|
| Save, undo or redo, Submit | Blender 3.4 does not set `is_dirty` at an undo, so Submit skipped its save | Handlers of both mark the data as unsaved |
| Edit, Save Copy, Submit or Unlock | Blender clears the flag | The add-on keeps it from before each save, until a save writes the open file |
| Save As elsewhere, catch up, Save As back | Whatever a Save As wrote counted as the proven version | The session keeps the index entry of each path that the data has had. A Save As onto another entry is undone like a save that overlaps a catch-up |
| A catch-up moves the file, Save | An absent file had no backup, so the save created the asset again | Absence is restored like a newer file |

**Rejected.** A save at every Submit. Blender's output differs between two saves of one scene, so an untouched file would be published as an edit.

**Cost.** An undo and its redo count as unsaved work. A deliberate Save As over another tracked file goes to a copy, and so does a save after the user has deleted the open file.

**Still open.** Blender 3.4 tells no handler the target of Save Copy, so one that replaces another asset is not noticed.

**Test.** `TestBlenderWithAWindowSubmitsTheOpenSceneAndKeepsNewerEdits`, under Xvfb.
