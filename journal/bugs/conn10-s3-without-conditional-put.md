# An S3 server without conditional PUT got a false cause

**Found by** a model tester of connectors. With a server that answers 501 to `If-None-Match`, uploads failed with "too few replicas".

**Cause.** The bucket's manifest could not be created, which counted as an outage.

**Fix.** A replica refuses to start, and names the cause. An unconditional write is no alternative: replicas could read different ids, and count one bucket as several copies.

**Cost.** A silent bucket delays a start by up to 2 s.

**Test.** `TestS3WithoutConditionalPutIsReportedAsSuch`.
