# An import ignored `SSL_CERT_FILE`

**Found by** a model tester of the core.

**Symptom.** With a private certificate authority, the LFS upload worked and the push failed its certificate check.

**Cause.** A Git with GnuTLS does not read that variable.

**Fix.** The import passes it as `GIT_SSL_CAINFO`, unless that is set.

**Test.** `TestStockClientsUseTLSAndTheCertificateReloads`.
