# A backup directory belongs to one cluster

**Problem.** A backup of a trial restore into the real directory became its newest snapshot, and the trial's purges deleted objects that the
real cluster's snapshots need. A model tester showed both. A real restore and a trial have the same state, so the state cannot tell them apart.

| Option | Result |
|---|---|
| Accept any state that descends from the newest snapshot | Rejected: a fresh trial descends from it, and would then lock the real cluster out |
| Require a flag after every restore and recovery | Rejected: the daily backup would stop just after a disaster, when a step is most easily missed |
| Compare the voters' addresses | Rejected: two sole voters on loopback have the same |
| Record the cluster id, and the host and URL of each backup | Chosen |

The consensus layer already has a random id for each bootstrap, restore and recovery, and a recovery keeps the ids that it replaced. So a recovered
cluster proves its succession. A restored one cannot, but if it answers where the owner did, the owner no longer does. Any other needs `--replace-cluster`.

A directory of an earlier release has no record. It goes to a cluster that descends from its latest snapshot and shares a commit of each repository, since
every unrelated cluster starts in epoch 1. If that cluster was restored since, it may be a trial, so it deletes nothing without the flag.

**Wrong guess.** The first version recorded such a cluster before it refused the deletion, so a refused backup locked the real cluster out.
It also chose a snapshot by its epoch alone, and a model tester restored a replaced pilot cluster, whose epoch was 1 too. `--replace-cluster` now records
the sequence numbers of those snapshots (`TestRestoreTakesNoSnapshotOfAReplacedClusterWithMoreCommands`).

**Limits.** A trial that takes over the real cluster's host and URL counts as its replacement. So does `recover --lost` on a copy of a data directory.
The other cluster's next backup then fails and names the flag.
