# `resend` forgot the landing of another user's branch

**Found by** a model tester of clients.

**Symptom.** Bob landed alice's branch on `main`, and a restore lost both. He resent first, and she then resent only her branch.
`main` lacked it for good, and his clone had "Nothing to resend".

**Cause.** `resend` left her commits to her and archived his kept ref, although only his push had brought them to `main`.

**Fix.** The check after a restore records such commits by branch. While one is missing, `resend` sends the user's earlier commits, refuses, and keeps the ref.
Once any branch has it, it counts as the user's own.

**Cost.** If her branch comes back as copies, he needs `--all`. In a partial clone, `--all` [omits her drafts](resend-all-lacks-draft.md) that it never downloaded.

**Failed attempts.** Only refusing never ended, because a trunk's commit stays missing until the trunk has it. Then her draft was still omitted, since his partial clone lacked its blob.
Taking every ancestor of a recorded tip for landed blamed a rebased submit for the commits below it.

**Left.** A branch that is no trunk, and had merged or started from another user's lost commit of `main`, comes back without it. The next merge of `main` brings it.
Waiting there would stop nearly every branch's `resend`.

**Tests.** `TestResendKeepsTheLandingOfAMissingBranch` and the next two tests.
