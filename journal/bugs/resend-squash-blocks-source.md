# A resent squash or carry made its source branch unsendable

**Found by** a model tester of clients.

**Symptom.** Bob squashed alice's branch, or carried her last version, and a restore lost both. He resent first. Her `resend` was refused
for good as behind, and her branch stayed absent with its text commits.

**Cause.** His commit linked her last version directly after the backup's. Her earlier versions could no longer follow the head.

**Fix.** After that refusal, `resend` omits the versions that precede one which is on the chain, names their files, and sends the rest. Her last version is then a carry.

**Cost.** The drafts stay only in her clone, and the chain credits her version to him. If she resends first, neither happens.

**Rejected.** Making him wait: a squash names no source. It was not built.

**Test.** `TestResendSendsABranchWhoseLastVersionWasResentFirst`.
