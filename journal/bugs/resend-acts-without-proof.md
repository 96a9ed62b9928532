# `resend` removed, voided and published work without proof

**Found by** a model tester of locks and `resend`, right after `resend` had learned to repeat forced pushes, retracts and tags.

| How it showed | Cause | Fix |
|---|---|---|
| A commit that had been pushed again after a forced push was removed | Only the clone's last push was compared | The forced push is only named if it removes another user's commit, or if the clone had fetched the commits again |
| An edit that another user had published again was voided | Their resent commit adds no link while the original is live | The retract is only named if another branch has the edit |
| A commit made during a slow push was published | The source was resolved after the push | It is resolved before Git's helper gets the command |
| A rescued edit was published | `rescue` left the kept ref | `rescue` archives it |
| A refusal left the branch rewound | The rewind and the new commits were two pushes | They are one push with a lease |
| A tag's second move from the same revision was omitted | Any audit entry for that revision counted | The query has the number of earlier removals |

**Cost.** A repeated retract takes one request per branch of the repository.

**Left.** A clone that did not fetch the reinstatement of its own commits still removes them again. Removals by other clones
can hide a lost tag move from the same revision, which [is named](resend-misreports-refs.md).

**Failed attempt.** One push is not always possible: a branch that has a retracted version cannot lock that file, so an amended edit
was refused. In that case `resend` still rewinds first, after it has uploaded the objects and seen that nobody else holds a lock.

**Tests.** `test/artist/resendproof_test.go`, `TestPushReportHasTheRevisionAtTheStartOfTheTransfer`.
