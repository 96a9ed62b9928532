# Work and records outlasted their client

**Found by** model testers of the API and of the journal's known faults. Slow `.gitattributes` patterns kept two cores busy after the clients had left. They also saw a refusal arrive as a broken pipe, and lapsed queues stay.

**Cause.** The loop over a request's paths never looked at its context.

**Fix.** The check of each path does. A replica already kept reading a large body after its refusal. The leader already deleted a queue 2 to 4 minutes after its last poll, and now takes a minute at most.

**Tests.** `TestCheckOfPathsEndsWithItsRequest` and `TestOnlyQueuesThatNobodyHasRenewedAreDropped`.
