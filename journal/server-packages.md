# Splitting the server's use cases

`server/repo` had 89 files, and one type with over 150 methods. A program on `go/types` moved each declaration to its package, turned a method whose type stayed elsewhere into a function,
and exported what crossed a boundary. `evaluation.Session` keeps only what several use cases need.

Three dependencies pointed the wrong way, and were changed first: a push's replication (now `Session.PrecedeCommit`), what the ledger reads of a staged submit and a prepared push
(`StagedPush`, `PreparedContent`), and the pauses, which replays and retracts need without the sequencer (`branchpause`).

The program made two mistakes that compiled. It turned a test reader's `Read` into a function, so the embedded reader answered and two tests failed. And it exported a field of
`evaluation.Request`, which gob then tried to encode, so a replica with a full disk could not have its locks evaluated by a peer. Only end-to-end tests covered that, and a unit test now does.
