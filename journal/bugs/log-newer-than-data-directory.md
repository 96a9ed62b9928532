# A log that is newer than the state and objects beside it

**Found by** a model tester of the operator's tools, before a release had the setting `raft_dir`, which put the log on a disk of its own.

| Symptom with `raft_dir` | Without it |
|---|---|
| A replica with an older data directory was ready without its objects. After one more disk replacement, 227 of 301 were on no replica | Possible if `git` or `lfs` is a volume of its own |
| A successor's log was replayed on a state of the replaced cluster, and two replicas named different holders | Possible if only `state` is put back |
| `restore` replaced the state while the log's disk was absent | Possible if only `raft` is lost |
| The log's free space was not monitored | Gone |

**Cause.** Everything that detects an old or lost disk looks at the log, and takes the rest of the data directory to be as old.

**Decision.** `raft_dir` is removed (it is in ca1eb86). It made a mismatch an ordinary event, `init` and `member add` did not support it, and its gain
was never measured. The three cases that remain are fixed:

| Fix | Test |
|---|---|
| `git` and `lfs` each hold a generation, which rises within a second of a change of the state and at a stop. A replica that finds one below its notes copies what a learner would, and fails `/readyz?quorum` until then | `TestReplicaWithAnOlderLFSDirectoryReportsAQuorumOnlyWithItsObjects` |
| The member table has the epoch of the cluster's first state. A state with a lower one counts as lost | `TestStateFromBeforeARecoveryIsNotUsedWithTheNewLog` |
| `restore` refuses a state that a replica has run on | `TestRestoreRefusesADataDirectoryThatHasLostOnlyItsLog` |

**Cost.** Three small synced files a second while the state changes.

**Left.** A copy of an object directory from after the last generation before a crash is not recognized, and only the repair at each start fills it. Holding
`/readyz?quorum` after every start would close that, but would add a listing of all objects to each step of a rolling upgrade. A cluster that an earlier release
recovered has no epoch in its table.
