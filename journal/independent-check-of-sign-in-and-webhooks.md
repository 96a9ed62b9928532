# Independent check of sign-in, tokens and webhooks

The checker wrote none of this code. They read it against [the manual](../docs/access.md), and used it by hand: three replicas, `oidc-provider`, and HTTP and HTTPS receivers, all on loopback.

## Finds

| Find | Rule | Test |
|---|---|---|
| By reading: `causald user link < staff.csv` replaced an existing link. A new employee with a leaver's name, or the second of two lines with one name, got the account | Lines replace no link at the same issuer. A file with a name or a subject in two different pairs links nobody | `TestLinksGroupsAndOffboarding...` |
| By reading: the `rewind` came before the pending events of the old epoch. A receiver that read the refs at the `rewind` could then get a push that a recovery had undone | The `rewind` is at its position in commit order | `TestARewindFollows...` |
| `git causal login` reported success, but Git found no token, with `Dora@` in the URL, with `credential.username`, or with `credential.useHttpPath` and a URL without a repository. The next refusal advised the same command | The token is stored under the spelling that Git asks for. Another name is reported with its setting, and the last case is refused before the sign-in | `TestLoginGivesGitAToken...` |
| Any 16 letters were "confirmed", while the terminal waited for 15 minutes. The server stores no pending code, so it could not tell | The code has a checksum of 20 bits | `TestAnApprovalGives...` |
| A webhook's URL with a space in its query got status 400 forever. A `#` cut off the rest, and inside a password it changed the host | Both are refused | `TestBadInputAndOtherRoles...` |
| The push log and webhooks had U+FFFD for each byte of a ref name that is not UTF-8, and so named a ref that does not exist | It is quoted, like a path | `TestARefNameThatIsNotUTF8...` |
| By reading: the upgrade moves a sidecar's lock to its asset, and logged only the release | It logs the grant too. No other code sets `File.Lock` without an event | `TestATransferredLock...` |
| The manual's change of a secret dropped the old webhook's backlog. After a restore it gave no safe way to allow the sign-in of a user whose token may have leaked | Both steps are corrected | |

**Tried and dropped:** quoting every `Ref` and `Branch` field in `api.MarshalJSON`. Two hand-written encoders must equal that function, and the client's push record has its own,
so branches with such names still failed. They are in [the known issues](../docs/known-issues.md).

## What held

- **Names.** A renamed user kept the account. `admİn` was refused as taken; `Zoë`, `..` and a list as invalid. `Erin@Studio.com` cloned and locked. A changed claim moved the memberships.
  An offboarded user's session ended, and another name gave them no second account.
- **Device codes.** A second user's confirmation got 409. A login completed although its replica was killed between the code and the confirmation.
- **Without a majority,** a read-only and an expired token could not push. A token's grandchild pushed provisionally, and the event came after the replay. A session still opened the pages.
- **Events** came in commit order for a queue's handoff, a forced release, an offboarding, `push -o unlock`, a retract, a submit of 600 files, a replay and an import. `lock --sync` showed no private branch.
- **Receivers.** An untrusted certificate and a reply after 40 s were shown in the list, and delayed no other webhook. The backlog arrived once the certificate was trusted. A removed webhook sent nothing more.
  A recovery sent a `rewind` and new ids. No log had the URL's password.
- A deleted branch's name kept its scope over a restart. Snapshots, withdrawals, the limit on statuses and `--exclude-pusher` were checked only by reading the code and its tests.
