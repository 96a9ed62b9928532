# The Blender add-on

**Problem.** Blender saved a file that someone else held, and the artist learned of it at the submit.

| Decision | Reason | Rejected |
|---|---|---|
| Run `git-causal --json` | It works without a running `git causal ui`, and other plugins can do the same | The HTTP API: catch-up and submit would be written twice |
| A timer polls each process, whose output goes to a temporary file | `bpy` is not thread-safe, and a pipe could fill between two polls | A reader thread |
| Start `git-causal` itself | A cancel then signals one process once. A second signal would end it before it leaves the queue | `git causal` |
| A save over a newer file is moved to a copy, and the newer file is restored | After a wait, the artist holds the lock while Blender has the old version in memory. A save and a submit would undo the other edit, and the server cannot see that. `save_pre` cannot cancel a save | Reloading at once, in the middle of an edit; a warning alone |
| Copies are beside the file | Relative paths to textures stay valid | A temporary directory |

**Wrong guess.** `bpy.data.is_dirty` is cleared by the event loop, not by a save. In background mode it stays set, and is even stored in the file, so the test saves its first edit without it.

**Tests.** `TestTwoOfficesShareABlendFileThroughTheAddOn` runs `editors/blender/scenario.py` in background mode, which draws nothing and runs no timer.
A scripted run of Blender 3.4 under Xvfb found what that test cannot: the top bar was never redrawn, and an alert was drawn before the status that it shows. That run is not repeated in CI.
