# A very large unlock never committed

**Found by** a model tester of large input. With 180,000 locks and 10 Mbit/s links, `unlock --all` reported that the clone was offline, and each later command sent it again.

**Cause.** The client's 20 s timeout ignored the size, and the closed connection abandoned the command.

**Fix.** The timeout of a lock, a release and a cancellation grows by 1 ms per file. An unlock goes in batches of 20,000, so an interrupted one keeps its progress.

**Cost.** A large request waits longer for a replica that answers probes but is stuck.

**Test.** `TestAttemptTimeoutGrowsWithTheSizeOfARelease`.
