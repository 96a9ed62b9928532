# A cut-off replica served a tip older than one that it had served or acknowledged

**Found by** model testers of the core and of the operator's tools. [The decision](../monotonic-served-tips.md) has the options and the costs.

| Symptom | Cause | Fix |
|---|---|---|
| A follower acknowledged a submit, was cut off, and served a tip without it | It relayed the leader's reply before it had the command or the objects | It waits for both, and stores its own copy of the pack |
| After a restart, it served a tip up to 10 s older, or no branch | The fallback for an absent tip was the ref mirror | The fallback is the newest stored tip in the push log |
| A replica at its disk reserve served a tip through a peer, and an older one once cut off | It recorded nothing of a forwarded reply | It records that it has served unstored tips, and refuses a fetch of an outdated ref |
| After a recovery, empty replicas omitted a branch whose tip was lost | They had no earlier tip | They pull the newest earlier tip that a peer has |
| A repeated push was acknowledged from the state while fetches got a provisional tip without it | The check ignored the journal | A repeated submit is merged into that tip, and a repeated push gets `ref_moved` |

**Test.** `TestCutOffReplicaServesWhatItHasAcknowledgedAlsoAfterARestart`, `TestBranchWithAnAbsentTipIsServedAtItsNewestStoredOne`, `TestBranchWithALostTipIsServedAtAnEarlierOneOfAPeer`,
`TestFullReplicaRefusesAnOlderTipThanAPeerHasServedForIt`, `TestCutOffReplicaAcknowledgesARepetitionOnlyIfItServesItsCommit`.
