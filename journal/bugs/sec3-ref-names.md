# One writer's ref name captured or blocked others' pushes

**Found by** a model tester of access. A branch `refs/for/main` received stock submits, a tag `refs/heads/main` failed every push to main, and a branch `Rescue/mission` failed every rescue.

**Cause.** Git expands a push's destination against the server's refs. The fixed prefixes of rescues and replays could clash with any ref.

**Fix.** Ambiguous refs can only be deleted, and the prefixes of replays are reserved. Reserving `rescue/` would refuse a plausible branch and not help where one exists, so a rescue falls back to the reserved `causal-rescue/`.

**Cost.** An ambiguous ref must be removed before an import. One that exists stays until someone deletes it.

**Tests.** `TestRefsThatWouldCaptureOrBlockOtherPushesCanOnlyBeDeleted` and `TestRescueTakesTheReservedNameIfABranchClashesWithTheUsualOne`.

**A fault of the first fix,** found by a model tester of connectors. The refusal advised deleting an existing branch such as `refs/moodboard`,
after which its push was still refused. It now advises a rename.
