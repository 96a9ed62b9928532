# Merges and submits lost a sidecar edit, or gave it to another asset

**Found by** a model tester of daily work with Unity sidecars, in part with a seeded fuzzer. No fault was needed, and every command exited with 0.

| One user changes a setting, and the other | Result |
|---|---|
| Moves the asset, changes its settings, and adds another asset | Git took the new asset's sidecar for the rename. The plan reset that one, and the edit was gone |
| Moves the asset, and puts another at its path | Git saw no rename, and merged the edit into the other asset's sidecar |
| Moves a new asset, of which the first user's branch has a squash or a carry | The base had neither path, and the plan deleted the edited sidecar with its asset |
| Carries and moves the asset, which rewrites the paths in its Godot `.import` | Git saw no rename, and the plan resolved the modify/delete conflict as a delete |
| Saves the asset with a new GUID, and the lines conflict | The plan took the two GUIDs for two assets, and kept one whole sidecar |

**Cause.** The server's plan can only select whole versions, so it relied on Git to bring an edit to the right path. Git pairs by path and by similarity.

**Fix.** After the plan, the client finds each edited sidecar whose GUID the other side has at another path, and merges those versions itself (`MergeSidecarsByGUID`).
The base is the newest version that both sides have had. A GUID that exists nowhere else counts as generated again, and its conflict stays one.

**Rejected.** Another case in the server's `decideSidecars` for each row: it cannot merge lines, so each would have been a conflict.

**Failed attempts.** Skipping every file that was merged from a better base left the last row open where the conflict came from a revert. A second tester found these in the first version:

- After a swap, equal edits of both sidecars were lost. Each destination already had the right content, so it was not recorded, and was then reset as the other edit's source.
- A sidecar that was edited in place counted as a destination, and received the edit of a copy with the same GUID.
- After a squash, the source counted as decided, so the branch's next setting was still lost if the path was reused.
- The plan overrode the client's conflict for a revert at the new path of a moved sidecar.
- The sidecar of a new script or directory, which the plan never resets, kept the edit of a deleted one.
- A move of 1,000 edited sidecars started 8,051 Git processes. A pure move that Git has merged is now skipped, and the same submit starts 63.
- A stock `git pull` was not checked. After setup, its merge now stops and advises `git causal merge`.
- In a chain of two renames, Git's wrong destination kept a copy of the edit. Resetting every added sidecar with a new GUID then broke a move whose GUID was generated again.
- A third tester found that after a criss-cross merge, a revert was no edit against the one base that Git names, so the reset undid it. The plan had always done that for
  an unmergeable asset. The client now merges two bases first. With more, it resets no moved sidecar.
- A version from before the mover had merged the base counted as proof that it had a later revert. Ignoring all such commits then hid a squash from before an
  unrelated merge, a fourth tester found. A commit is now ignored only if the base has a change of that sidecar which it lacks.
- A fifth then lost a setting that the other side had once tried and undone. All three were one mistake: equal content was taken for proof of a squash.
  If the merge base and the shared version give different clean results, the sidecar is now a conflict.
- That conflict stopped the repair of a committed merge, and `merge=union` resolved it with both values. A sixth tester found both.
  Falling back to the merge base for such a driver dropped the revert, so the client writes that conflict itself.
- One mispaired script made the sidecar of every deleted asset a conflict.
- Where Git saw no rename at all, its conflict at the old path stayed, and the advice published an orphan.

**Open.** After a criss-cross merge of a reused path, both sides have the sidecar at its new path, and Git's own virtual base has the setting at the other asset, so a revert
is dropped. Correcting the client's combined base did not help, because no edit is displaced in that merge. Two renames that both get new GUIDs can swap their edits, as Git pairs them.

The check for an undone value is skipped if another key conflicts from the merge base. A conflict at the new path has only the mover's stage in the index.

A stock rebase or cherry-pick, and a merge without setup or with another conflict, run no such hook. No fix was tried for two more cases:
the revert of a squashed setting at a reused path, which is in neither side's diff, and a carried move with two destinations of one GUID.

**Cost.** One more diff per merge or rebased commit. If an edit was displaced, the client also reads every sidecar that the other side changed. A sidecar that one side
edits and the other both moves and rewrites takes seven Git processes: 19 s for 300 of them on a loaded machine.

**Tests.** Those of `test/artist/movedsidecar_test.go`.
