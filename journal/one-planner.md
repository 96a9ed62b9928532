# One planner, one rewriter, one way out

## Problem

The client placed files with the server's help, but decided merges and rescues itself. Each failure of the model test
added a special case: one for another scope's moves, two for retracted moves, one for discards, one for rescuing a move and
one for rescuing a merge. Four functions copied history, each with its own idea of a merge. New seeds failed five times as
often as the seeds that had guided those fixes (`model-test.md`). Five more faults had the same cause:

| Steps | Result | Cause |
|---|---|---|
| Rescue a stale move of a file and its `.meta` | They landed in different directories | The client's pairing knew no sidecars |
| Rescue a stale delete beside a new file | The new file went too | It paired any delete with any create |
| Rescue during a merge from a release | The release's fix was dropped as "your version" | Rescue had a third copy of the merge rule |
| Edit a taken file whose companion is then retracted | `submit` and `merge` advised each other; `status` said safe | The preview checked commits, and not the update of the branch |
| Preview the destination of a redirector alone | The preview accepted what the push refused | It saw only the queried paths, and no LFS content |

## Options

| Question | Chosen | Rejected, without building it |
|---|---|---|
| Where a merge is decided | On the server, in `chain.PlanMerge`, over drafts | In the client, with moves added to the positions reply: the closure reads other chains on demand, so it would be written twice |
| How a plan is known to be valid | The planner runs the push check on its own result, and turns each discard into a choice | A proof by cases, which is what the special cases were |
| Another scope's edit | Take it, and let that check say whether it derives from this scope's head | Ordering it by the source scope's chain, a second copy of `supersedesHead` |
| What a conflict covers | A group: the files that stored moves, detected moves and sidecar names connect | One choice per path, which can keep both ends of a move or neither |
| What a rescue sets aside | What the check refuses after a rebuild, with its group, until nothing is refused | What `status` reports, which misses whatever a later commit or a merge hides |
| How history is copied | One `Rewrite`: a commit is cherry-picked, and a merge is repeated with the user's resolutions | Inheriting paths from the first parent, which silently decides a merge |

A sync keeps its own request, `files/carry`, because it also chooses companions. It uses the same closure, and the user's
commits go on top of it through `PlanMerge`.

Every round of a rescue sets aside more files, so the rounds end. Two fallbacks make that hold whatever the check says.
If a refusal names only files that are set aside already, pushed commits bring them in, and the branch becomes one commit.
If that happens again, all remaining changes are set aside. The rescue branch has everything in each case.

## Drafts

A draft used to list only the queried paths, and the overlay cached each lookup in every draft that it passed. Now a draft
has all of its changes, from the parent with the fewest. The drafts are numbered depth first, and each path has a sorted list of
the numbers at which its content changes, so a lookup is one binary search. Walks over merges share a budget of steps.

| Overlay | Measured |
|---|---|
| Before | A test with two requests of 8,000 drafts took 259 s, including its build, at a load average above 100 |
| After | One evaluation allocates 12.9 MB for 1,000 drafts and 110 MB for 8,000, in total and not at once; both take 0.9 s |

A property test compares the preview with the real push on 2,000 random graphs of drafts.

## Wrong guesses

- *A merge that cannot land can simply be undone.* That also took back the other branch's mergeable work, which the server
  would accept. The merge now becomes a squash without the refused group, so the refused edit is not recorded as merged.
- *Every selected version has a position.* Another scope's delete has the content of link 0 of a file that was created here.
  The closure raised it to this scope's edit, and the merge kept both ends of the move. It now counts as an edit.
- *The server's rebase of a submit needs no planner.* It dropped a change that the tip already had, and guessed at moves
  by looking for a create. A move back over a redirector has none, and landed as a second copy. A submit that shares any change
  with the tip, and has others, now goes back to the client, which asks the planner.
- *A discard is always a choice.* A retracted companion is reported as a discard too. Only a conflict that the planner found in
  a merge is left to the user; a rescue sets aside the rest.
- *A merge only chooses between versions.* Git follows a renamed directory, so a merge can make a move of its own. Correcting
  its source alone forked the asset. The planner now runs the detector on the user's result, and undoes such a move whole.
- *Mergeable sidecars can be left to Git.* All `.meta` files resemble each other, so Git takes a new one for the rename of a deleted
  one. A replay of a public history stopped at that conflict. Git's result now stands only where a real move has an edited sidecar.
- *A withheld carry can be repeated from its record.* The submit can pull a move that the carried version undoes, which left the
  asset at both paths. The carry is now planned again on the new tip.
- *Dropping a carry changes only its files.* A merge above it is repeated, and can then decide other files differently. If that
  conflicts, the merge keeps its committed results for those.
- *Another scope continues a delete if its chain has one.* Its own move and revert passed for this scope's move, and the merge kept
  both paths. It must now also have the destination.
- *A squash always has something to commit.* Resolving its only text conflict can leave just the trailers.

## Model test

The first builds were run on new seeds, and each failure was read. The failures in the planner, the rewriter and rescue are the wrong guesses above.

| Seeds | Steps | Finished | Failed | Of those, in this design | The others |
|---|---|---|---|---|---|
| 410,000 to 410,099 | 30 | 99 | 12 | 2 | 4 in `restore`, 2 in the detector, 4 false alarms |
| 420,000 to 420,039 | 120 | 31 | 15 | 3, all from a followed directory rename | Mostly `restore` and false alarms; not all were diagnosed |

## What is left

- A commit with no evidence of a move is a delete and a new file, also for a rescue. Setting aside the delete leaves both.
- Offline, `status` still places files by the lock view, since there is no server to ask.
- The second fallback of a rescue has no test that reaches it.
