# `git causal` presented no client certificate

**Found by** the developer who fixed [CONN6](conn6-reverse-proxies.md).

**Symptom and cause.** A proxy that requires one refused the API client, which read neither `http.sslCert` nor `http.sslKey`.

**Fix.** It reads both, and `GIT_SSL_CERT` and `GIT_SSL_KEY`. The files are opened only when a server asks, so an unsupported one affects no other server.

**Limit.** They must be unencrypted PEM files. The settings for the remote's URL apply to all replicas.

**Test.** `TestClientCertificateIsReadAsGitReadsIt`.
