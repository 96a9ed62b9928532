# The benchmark's driver called a refused merge a wrong answer

**Found by** CI, in one of three runs: `TestMixedChecksEveryKindOfTraffic` reported "the trunk changed none of its files".

**Cause.** A submit is refused if the trunk has changed any file that one of its unlanded commits touches. The driver still compared only the net
changes of a merge. Those omit a file whose edit has already landed as a squash or a carry, and the trunk may edit that file again during the landing.

**Fix.** The driver also accepts a refusal that names a file of the merged branch, if the trunk has changed that file since the landing's base. Its list of the branch's
files keeps those that an earlier merge has landed, so it would also accept a needless refusal for one of them.

**Rejected.** Letting the server compare net changes, which is how submits lost reverts.

**Check.** Of eight concurrent processes with up to three runs each, seven failed before the fix. After it, six concurrent runs with four times the landing rate passed, and met the case 22 times.

**A model reader of the change** confirmed that the server was right. A replay now also copies a commit whose change the trunk has, so the driver no longer skips one.
Left, by reading, and relevant to the unchecked run at full rate:

- The driver accepts an identical change in an ordinary submit, which the server must refuse.
- It compares only the base and the newest tip, so it misses an overlap that a later landing has undone.
- It does not track the replay of a provisional submit whose repetition was refused.
