# One user's small pushes stalled everyone's locks

**Found by** fault testing on slow links. 100 pushes of 240 KB over 20 Mbit/s delayed every lock by 8 s or more.

**Cause.** Packs up to 256 KiB rode in log entries, which reach a follower in order.

**Fix.** [Bulk commands](../bulk-commands.md) cross each link before they get an entry, and each user's urgent bytes are bounded. In a rerun the slowest lock took 0.31 s.

**Tests.** `TestBulkCommandsDoNotDelayOthersOnSlowLinks` and `TestOneUsersUrgentBytesAreBounded`.
