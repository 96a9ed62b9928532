# Leads that nobody has followed

Model testers saw each of these once, or read it in the code. None is reduced, and none has a test.

| Area | Lead |
|---|---|
| Sidecars | A copy with a repeated GUID can receive the edit of the moved original |
| Sidecars | After a squash of a move and a second move, a merge conflicts at the original path. So does a moved script with `merge.renameLimit=1` |
| Sidecars | `submit -m` of another path publishes an unedited carry if an earlier local commit changed its sidecar. That may be intended |
| Merges | A release that moves two files repeatedly can give a conflict in `main`, which changed neither |
| Client | An unstaged revert of a setting on a new branch is taken for an interrupted switch |
| Client | An interrupt during a submit left the lock file of a remote-tracking ref, probably through a race in Git |
| Replays | The search for rebased amends may make an adapted cherry-pick diverge |
| Replays | A provisional branch whose first push has also landed through another replica gets no scope override, so its second push may diverge |
| Objects | Beside `gc --grace 0` and a cut link, one large push was refused as `no_quorum` for its own tip |
| Membership | `member remove` once refused with "2 of the 2 remaining voters have the objects". Five more runs passed |
