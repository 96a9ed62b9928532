# The model test's reports of copies, notices and advice

Found by runs of the model test on unseen seeds. Of 15 scripts that failed on 697aad8, 12 pass since ca1eb86, and so does seed 9120.

| Seed | Cause | Change | Script |
|---|---|---|---|
| 930080 | The correction of a merge dropped a retracted move. The user's later move of its destination became a create, beside the source | That later move is a conflict | `correction-of-a-merge-below-a-move-of-a-retracted-destination` |
| 270770 | Only a sync said where a file had gone, and a lock also moves one when it drops a retracted carry | Both say so | `lock-that-drops-a-carry-of-a-retracted-move` |
| 270076 | False: the oracle confused two equal copies that moved with their directory | It prefers the same file name | `move-of-a-directory-with-two-equal-copies` |
| 920037 | False: the user's own commit lacked the sidecar, on the branch to which the advice switched | That branch counts as an input | None; it has 98 steps |

Wrong guess for 930080: that the corrected merge is at a void link. The planner checks unpushed commits as if every overwrite were allowed, so it is an edit there.

Move walk 17004771 is open, with a test that expects the failure. 920045 (a false report), 270175 and 270186 were [closed later](../model-test.md#the-reduced-failures).
The steps of 270101 now pass, for a reason that was not looked for. The other seeds without a loss in [model-test.md](../model-test.md) were not run again.
