# A history search that reached its limit gave a false `behind`

**Found by** a model tester of large repositories. With over 2,000 commits, the second branch to merge a release fix was refused as
behind. So was a push that moved ten assets and made a text file binary. No test crossed the limit.

**Cause.** A link whose blob the server already has counts as repeated unless a search of the file's history ends without finding it.
A merge reaches a repeated link only by ancestry, which the second merge of the release lacks. The test of whether a text file was
derived from the trunk's content shared that search and its budget, and read the limit as "no".

**Fix.** The second test now reads the merge bases and then the branch's own commits, with no limit. The first keeps its limit and its
safe mark, because an exact answer would read the whole history in every push that moves a file. What depended on the mark now uses
other proof: a merge carries such a link if the other scope's chain shows that both have the same edit. That also covers stored marks.

**What remains.** With the limit forced to 0, the model differs from a short history in 8 of 1,000 walks. The three that were read:

| Seed | Difference |
|---|---|
| 163 | A merge of a release that keeps this scope's older version is accepted, as it is before any branch has taken the fix. The head does not move. Five more fail the same check |
| 185 | Two branches merge a version that its own scope has retracted, and the second is refused as behind. This is fixed: the other scope's void link also proves that both have the same edit (`TestSecondMergeOfARetractedFixIsAcceptedAfterALongHistory`) |
| 498 | The head is the other scope's old version, taken with `-o overwrite`, and a later edit of it is merged without a choice. The model counts the overwrite as an edit |

**Tests.** `TestTwoBranchesTakeOneReleaseFixAfterALongHistory` and `TestTextFileBecomesBinaryBesideMovesAfterALongHistory`.
