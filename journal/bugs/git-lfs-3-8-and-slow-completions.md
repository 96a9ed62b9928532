# Git LFS 3.8, slow S3 completions, and the web's retract

| Row | Cause | Rule | Test |
|---|---|---|---|
| N15 | The server knew a repeated lock request by its duplicated header. Git LFS 3.8 sends each header once, so it got a second 401, and erased the stored token | A Git LFS process gets one challenge. A process is a connection, or behind a proxy all of the user's requests within 10 s. There, two simultaneous first attempts cost one a harmless refusal | `TestLockThatBypassesTheCredentialHelperIsRefused` and the other tests of `credentials_test.go`, which CI runs with 3.3 and 3.8 |
| N15 | 3.8 ends after three attempts and prints no message of a 401 | Its third wrong token gets the final refusal, which it prints | `TestLFSLockWithAnInvalidTokenEnds` |
| N14 | A completion ran under the request's context, and was aborted when git-lfs left after 30 s | It goes on by itself, and a later attempt finds the object | `TestS3`, "a completion goes on after its caller left" |
| N18 | The confirmation page read one chain | It shows a dry run, and the form has a digest of it. A retract that would void other edits is refused | `TestRetractPageShowsBothHalvesOfAMoveAndItsNoticeAppearsOnce` |
| N18 | The notice was a query parameter | It is a cookie that its page deletes | The same |
| N18 | Every file without a chain was "never locked" | The page checks the trunk, and says which branches it draws | `TestChainPageSaysWhyAFileHasNoChain` |

Telling a `.netrc` token from a stored one by its value was rejected: they are often the same token.

**Found by the fault test at a load average of 400.** A lagging read replica without a majority told a user with a new role that the repository does not exist.
It now answers `no_quorum`, as it does for an unknown token (`TestCutOffReplicaCallsNoRepositoryAbsent`). In the same run `TestFloodsUnderCrunch` and
`TestPushOfBulkUploadsThatWereLostIsRefusedUntilTheyAreSentAgain` lost their majority without a fault. That cause is inferred from their messages, and both tests are unchanged.
