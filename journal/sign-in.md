# Sign-in at an OpenID Connect provider

**Problem.** An admin handed out 1,400 secrets and every renewal. Offices are cut off at times, a load balancer may spread one browser over the replicas,
and the client was already over its size target. The options below were compared by reasoning; only the chosen ones were built.

| Question | Rejected | Chosen |
|---|---|---|
| What Git sends | The provider's access tokens: they expire in minutes, and a cut-off office cannot refresh them | The server's own tokens. Only a sign-in contacts the provider |
| Who runs the provider's flow | The client, with a loopback redirect or the provider's device grant: a second registration, two flows in the client, and not every provider has that grant | The server runs the code flow, and the client polls one route |
| A flow's state | A replica's memory fails behind a load balancer. A replicated record lets anonymous requests write to the log | One secret in a cookie. It is the PKCE verifier, and the state and the nonce are its hashes |
| A pending device code | A replicated record, for the same reason | The user code and the token are hashes of the client's secret. Only a signed-in user's approval is stored |
| The session | In memory, as for a token: the redirect after the callback would reach a replica that lacks it | A token that only the pages accept. Sessions from a token stay in memory, since they need no majority |
| Existing users | Matching by name or e-mail address: users can change both at many providers. Linking oneself with a token: a stolen token would become a lasting identity | An admin links subjects, in bulk from CSV |
| Groups | Equal names: whoever can name a group at the provider would get `leads`. A prefix: rules and roles would need new names | An explicit map. The account records what the provider gave, so removing a mapping ends its memberships too |
| New accounts | For every identity: with a public issuer anyone could read `/metrics` | Only for members of a mapped group |

The user code has 16 characters and a checksum of 4, where RFC 8628 suggests 8. It is a hash of the secret, so 40 bits could be searched offline by someone who sees the screen.

**A token that creates tokens** was refused before, so that nobody could outlast an expiry. A child now expires with its parent and is revoked with it. The cost is that
a user cannot rotate a token with that token. Cluster admins stay exempt: they issue the build machines' tokens, and could create another admin anyway.

**A restore** lacks later offboardings, and a linked leaver could sign in at once. So it suspends sign-ins as it does tokens.

**Read-only** is decided in `state.Caller`, which every transaction calls. `locks/cancel` writes with the read role, and needed its own check.

**Checked in the libraries' source.** go-oidc 3.22 verifies the signature, issuer, audience and expiry, but not `nonce`, `azp`, an empty `sub` or UserInfo's `sub`, and reads
replies without a limit. `signin` adds those. `oidc-provider` puts profile claims only at the UserInfo endpoint, as Core 5.4 says for the code flow, so both sources are read.
Its built-in pages load a font from the internet, and it needs Node.js 22, so the test has its own form and takes Node.js from conda-forge.

**Not tested** against a commercial provider. A replica keeps the discovery document until it restarts; it fetches the keys again when none verifies.
