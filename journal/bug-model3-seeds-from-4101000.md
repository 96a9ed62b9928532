# Other failures of the model test's seeds from 4101000

Each has 120 steps, and was replayed once on cc0df2a and where stated on 3b1b894.

| Seed | Result |
|---|---|
| 4101063, 4101124 | Pass |
| 4101042 | The model was wrong. A switch kept the staged result of `git merge --squash`, so the index had another commit's tree, as after an interrupted pull. `submit` asks by design; 3b1b894 had no such check. The model now confirms, only if a switch was the last move of HEAD and the index has such a tree. Script: `submit-after-a-switch-with-a-staged-squash` |
| 4101032 | Passes, so the cause is unknown. In the failed run, `rescue` ended with `request blob ...: broken pipe`: its `git cat-file` had exited between two requests |
| 4101056 | Open, not reduced; passes on 3b1b894. A user restores a texture over another one that was created at its path, and squashes that one's branch. The merge keeps the restored texture, but reports a conflict in its `.meta`, which then has both GUIDs. 31 short scripts of this shape pass |
| 4101067 | Open, not reduced; also fails on 3b1b894. After a stock pull with a rename/delete conflict and a `rescue` of the moved texture, `submit` publishes its `.meta` at the old path too |
