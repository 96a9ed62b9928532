# Abandoned work

## Problem

A deleted branch with 300 edited files blocked all 300 on the trunk. The only ways out were to publish the edits or to run
`retract` once per file, and neither the deletion nor an offboarding said that anything was left.

## What a bulk retract does with a file that it may not void

| Option | Verdict |
|---|---|
| Refuse the whole request | One held file keeps a whole branch blocking. Rejected |
| The client loops over files | No atomicity for moves, and one round trip per file. Rejected |
| Void the rest and report by cause | Chosen. A disjoint-set forest joins the files of a move, and one violation drops its group |

Letting any writer void the edits of a deleted branch was considered. Any writer can delete a branch, so that would let
anyone void anything. The refusal names the author and the admins instead.

## Finishing beside a busy trunk

A carry does not write the file's record, so the retract of one file had the trunk's tip in its read set. The first guess
was that this would do for many files. It did not. Three replicas on loopback, five text pushes a second to `main`, on a
shared 32-core machine at a load average of 60 to 75, one run each:

| Files | Guarded by the tip | Guarded by the landing marker |
|---|---|---|
| 300 | 0.8 s | 0.6 s |
| 3,000 | 1.2 s | 1.3 s |
| 20,000 | No answer in 25 s | 1.2 s |

A push now rewrites the scope's landing marker only if the trunk's content changes for a file whose record it does not
write. A revert can land with no change of content, through ancestry or a trailer, so a retract that voids one still
requires the tip. Markers per hash bucket were rejected, because a large retract covers every bucket. With the marker left
out of the read set, the race test voids a landed edit in its first round.

What remains: any landing in the scope repeats the evaluation, and so does any push to the trunk if a revert is among the
edits. Only staging the change would remove that. A repeated evaluation reads only the affected files.

200,000 files took 18 s on a quiet trunk at a load average of 46. The first 4 s of CPU time went to the list of unlanded
heads, mostly to reading links for a position where the test for the head suffices. With that and a cache of the trunk's
positions it took 15 s at a load average of 63; the load hides what each gained. The client waits three more minutes
for this request.

## Naming what a deletion leaves

The list of unlanded heads scans the key of every link, which is too much for each deletion. The notice instead diffs the
commits that the branch lost, after the push has committed: 3 s for 200,000 files. Its first version selected heads by the
branch that they were pushed to. That advised voiding live work after a rename or a merge into a team's branch, and said
nothing when the renamed branch was deleted. It now selects the heads that the old tip has and no branch has, and searches
all branches for at most four files.

## Reasons

A missing reason is accepted for one's own edit, which is how a pushed edit is amended. For another user's edit the reason
is the only explanation that the author gets, so it is required.
