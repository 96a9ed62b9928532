# `resend` hid a lost tag move, and reported commits that were not missing

**Found by** model testers of `resend`, of clients and of the operator's tools.

| Symptom | Cause | Fix |
|---|---|---|
| "Nothing to resend" after a tag move was lost | Another clone's earlier move from that revision counted as this one | A tag that has the value which the clone's last push replaced is named, with the command that moves it |
| "The server lacks commits of local branch main" after another user's `resend --all` | Only the remote-tracking refs were compared | The server is asked about each tip |

**Rejected.** Repeating the tag move: the audit log and the clone's record are the same, apart from times of different clocks, if the
move was stored and someone undid it before the backup.

**Left.** A lost retract that was made elsewhere, and a lost push that reinstated removed commits, leave no evidence in the
resending clone or on the restored server.

**Tests.** `TestResendNamesATagMoveThatAnotherCloneMadeAndUndidBeforeTheBackup`, `TestResendReportsNoCommitThatAnotherUserHasResent`.
