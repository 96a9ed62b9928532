# `restore --skip-lost` omitted the intact history below a lost tip

**Found by** a tester of the operator's procedures, who corrupted the newer of a backup's two packs. The restore copied nothing of the
older one. The advised `git push origin ID:refs/restored/ID` then failed in a clone made by `git causal clone`, which has no old blobs.

**Cause.** A restore copies what the refs reach. It dropped an absent tip, and with it everything that only that tip reaches.

**Fix.** With `--skip-lost`, it also copies the accepted commits that the backup has and that no intact ref reaches, and creates
`refs/restored/intact/ID` for each of their tips. An ordinary ref is replicated, protected from garbage collection and advertised to pushes.
The commits come from the snapshot's state, so a restore of an older snapshot gains no later ones.

**Dropped on paper.** Retired tips would need a new kind of line in the advertisement. Rewinding the branch, as `recover` does, would give up
the lost commits although a clone has them.

**What remains.** The clone still needs every object of the lost commits.

**A wrong guess.** History that only a tag reached is in no scope, so it seemed not to be copied. But an earlier pack has it only through an earlier ref, whose tip is
still a root, if only a retired one. With a lost tag above a moved tag, a deleted tag and a deleted branch, the advised push from a `git causal clone` succeeded, and `verify` passed.

**Test.** `TestPartialCloneUploadsALostTipOnTopOfTheIntactHistory` in `test/e2e`.
