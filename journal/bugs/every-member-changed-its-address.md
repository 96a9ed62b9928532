# A replica that was down while every other member changed its address never rejoined

**Found by** a tester of the operator's procedures, who replaced three voters under their old names while a read replica was stopped.
The same happened after `recover` at a new address.

**Cause.** The replica received the others' pings, but answered at the addresses in its old table. No handshake ended, so it never got the
new table. A recovered cluster likewise sends its table only in answer to a ping.

**Fix.** While a peer is unreachable and its pings name a newer table, the next ping also goes to the address that they
report. The table remains the only source of the address for other messages. `probeForSuccessor` now also answers a known name at an unknown address.

**Tests.** `TestReplicaRejoinsAfterEveryOtherMemberHasChangedItsAddress` in `internal/consensus`, and
`TestReadReplicaJoinsASurvivorThatWasRecoveredAtAnotherAddress` in `test/e2e`.
