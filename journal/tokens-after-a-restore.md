# Tokens after a restore

A backup has the tokens of its moment, so a restore let offboarded users and leaked tokens back in. The manual said to repeat the revocations, while the cluster was already serving.

| Option | Verdict |
|---|---|
| Keep revocations in a file outside the data directory | The disasters that need a restore take that file too, and nothing shows that a surviving copy is complete |
| Append each revocation to the backup | The server does not know where its backups are |
| Delete every token | Safe, but 1,400 secrets must be handed out during an outage, and the 401 erases each stored token |
| **Suspend every token; an admin resumes users by name** | Chosen. The list can come from the staff directory, which has the offboardings that the backup lacks |

A suspended token gets 403, because Git erases a credential after a 401. `resume` has no `--all`: the list of users in the backup is exactly the one that cannot be trusted.
`--keep-tokens` is for drills and for the fault test, whose clients must go on after the restore.

Resuming a user still revives a token that was revoked while its owner stayed, unless the admin revokes it again first. The replicas' logs now name the tokens that remain after each change, for that purpose.
