# File records join the read set by default

## The problem

Each use case listed its own read set. A retract, a merge and a wait each omitted a record that decided them, and three of the six reported bugs were about sidecars.

## Options

| Option | Why not, or why |
|---|---|
| Every read of a session is required | Tips would join the read set of locks, and carried files that of merges. Scans, which no read set can hold, would still need their markers. Most reads would need an exemption |
| Each file record that the chain rule reads is required, with its group (chosen) | The omissions were of file records. A group is two keys: the owner's record and its `SidecarChange` |

`evaluation/readset.go` names the three exemptions: a grant, a push, and the candidates of a retract of all unlanded edits. They keep explicit read sets, so a test covers them:
it runs each pair of writes on an asset and its sidecar in order, and again with the second evaluated before the first commits, and compares the answers and the states.
Without the fixes it finds the retract and the merge.

## Cost

| Path | Cost |
|---|---|
| Lock and release of an asset | No further key |
| Release of a sidecar's own lock | One more write |
| Retract | One more key per asset, or two if only its sidecar is voided. It conflicts only with a change of the same group |
| Merge of another scope | One key per file whose version from that scope it drops |

`BenchmarkLocks`, two alternating runs on 8 cores under a load average near 50, so the times are noise:

| Case | Before | After |
|---|---|---|
| One file: allocations per pair | 326, 337 | 326, 328 |
| One file: CPU µs per pair | 208, 202 | 194, 193 |
| 100 files: allocations per request pair | 6,263, 6,266 | 6,266, 6,266 |
| 100 files: CPU µs per file | 38, 45 | 47, 48 |
