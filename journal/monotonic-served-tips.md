# A replica's served tips only advance

## The problem

A replica's fallback for an absent tip was whatever it had last listed, in memory or in a mirror of up to 10 s. It knew nothing of what it had relayed from the leader or from a peer.

## Options

| Question | Option | Why not, or why |
|---|---|---|
| What survives a restart | Write the mirror before each reply | A sync, and a file of all refs, on each push and fetch |
| | Derive the fallback from the push log (chosen) | The log is replicated state, and has each earlier tip. It costs nothing while no tip is absent. It also gives an empty replica the tips to ask for |
| A forwarded submit that the replica has not received | Acknowledge it, and refuse fetches once cut off | One submit would cost the office its reads |
| | Wait, and after a cut repeat it as provisional (chosen) | Only that submit is affected. An unmergeable one ends as `outcome_unknown`, and is safe to repeat |
| A replica without room | Record each tip that a peer served | It would have to parse the relayed replies |
| | One flag per repository, until no tip is absent (chosen) | It is an empty file, `served-unstored-tips`, which earlier releases ignore |

## Cost

A forwarded submit waits for its replica's apply and ingestion. If the commit does not arrive within 20 ms of the reply, a barrier follows, which ends with the commit or after one round trip.
A pack above 256 KiB is indexed at the receiving replica before the reply, which spares its link the transfer back. None of this was timed.
A Git request that a peer answers takes one more barrier. A full replica that is cut off refuses fetches instead of serving old tips.

## Recovery

`recover --discard-absent` rewinds to the served tip, so it now keeps every stored push on its branch. Three tests had expected the mirror's older tip, with advice for landing the commits after it; they now require
those commits on the branch. A fourth had expected no `main` after a restore without its tip. The advice for "is on no branch" is now needed only without a push log, and no test runs its commands.
A model reviewer of those changes found them exact, and two more paths untested: that advice in a partial clone, and a true result of `descendsFromRewoundBranch`. `recover` does not name a lost forced push that it undoes.

## What remains

The commit index reaches the disk up to 200 ms after a command is applied. A replica that is killed within that time, and restarts without a majority, starts from the state before
that command. Writing the index first would add a sync to each push and fetch.
