# The benchmark's driver called a refused merge a wrong answer

**Found by** CI, in one of three runs: `TestMixedChecksEveryKindOfTraffic` reported "the trunk changed none of its files".

**Cause.** A submit is refused if the trunk has changed any file that one of its unlanded commits touches. The driver still compared only the net
changes of a merge. Those omit a file whose edit has already landed as a squash or a carry, and the trunk may edit that file again during the landing.

**Fix.** A refusal must name a file that an unlanded commit of the submit changes, and that a landing has changed since the submit's base.
An accepted submit must have no such file that still differs. The first fix kept the files that an earlier merge had landed, so it accepted needless refusals.

**Rejected.** Letting the server compare net changes, which is how submits lost reverts.

**Check.** Of eight concurrent processes with up to three runs each, seven failed before the fix. After it, six concurrent runs with four times the landing rate passed, and met the case 22 times.

**A model reader of the change** confirmed that the server was right. A replay now also copies a commit whose change the trunk has, so the driver no longer skips one.
The reader's other finds, and those of a second reading, are fixed too:

- The driver accepted an identical change in an ordinary submit. Only a replay may land one.
- It compared only the base and the newest tip, so it missed an overlap that a later landing had undone.
- It did not track a provisional submit whose repetition was refused. It now looks for that in the server's history when a refusal has no other cause.
- It built a second merge of a branch on a base that lacked the first, if an earlier reply was outstanding. That has two merge bases.
- It recognized the squash of only the first provisional attempt, and expected a replayed copy to have the commit time of a direct one.

**Tests.** `TestOnlyAReplayMayLandAChangeThatTheTrunkHas`, `TestMergeMayNotLandOnAChangeToAFileOfItsUnlandedCommits` and
`TestTrunkRemembersAnOverlapThatALaterLandingUndid`. No run has shown the last three finds.
