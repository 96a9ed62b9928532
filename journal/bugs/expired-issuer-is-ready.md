# A replica with an expired intermediate certificate was ready

**Found by** a model tester of the operator's tools.

**Symptom.** Clients refused it. A leaf that was not valid yet also replaced a valid one.

**Cause.** Only the leaf's end was read.

**Fix.** The expiry covers the leaf's issuer, and a reload waits for the leaf's start.

**Rejected.** The whole chain: an expired cross-signed root, which clients ignore, would make every replica unready.

**Tests.** `TestCertificateExpiresWithItsIssuerAndWaitsForItsStart`.
