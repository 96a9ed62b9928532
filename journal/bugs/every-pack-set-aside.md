# One corrupt byte per replica made a repository unreadable

Found by a model tester of the operator's tools. Each replica had one flipped bit, in a different blob of one old push. After
`verify`, no replica served `main`, although each object had two intact copies.

**Cause.** A scrub sets the whole pack aside, and a repair asked peers only for tips.

**Fix.** Such a pack keeps its index. If a pull fails, the replica finds the damaged entries by their CRCs, fetches those objects
from any pack of a peer, and receives the patched pack again.

**Cost.** The indexes stay on disk. A pack that is truncated, or whose index is damaged too, cannot be patched.

**Test.** `TestPackThatEveryReplicaHasDamagedElsewhereIsRepaired`.
