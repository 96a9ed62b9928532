# Carrying the base revision past other credentials

## Problem

Stock git-lfs can say nothing dynamic in a lock request except its password, so our credential helper appends the base revision and the working
copy. git-lfs asks a helper last (`lfsapi/auth.go`, `creds/creds.go`, versions 3.3.0 and 3.7.1): an `Authorization` header, a password in the URL and `.netrc` all come first.
With any of them a stale or held-elsewhere file was granted. A helper after ours stored the long password, which the user's stock clones then replayed.
And git-lfs repeats a request after every 401, so a wrong `GIT_CAUSAL_TOKEN` looped for ever, erasing the good stored token on the way.

## Options

Only the last was built; the others were rejected by reading the clients' source.

| Option | Fails when |
|---|---|
| An `ssh://` LFS URL, with our program as `git-lfs-authenticate`, which may return any header | `GIT_SSH` or `GIT_SSH_COMMAND` is set, as with PuTTY; `core.sshCommand` also covers every other remote |
| A header with the revision, rewritten by hooks | `git reset` has no cheap hook; worktrees share the configuration |
| The helper reports the revision in a request of its own | The helper is never called with `.netrc`; one more trip |
| A marker in the LFS URL's path | It detects an `Authorization` header but cannot get past it |
| **A constant header on the lock routes, and the password as before** | Chosen |

git-lfs sends only the headers of the best-matching `http.URL` section. A section for `.../info/lfs/locks` therefore hides the user's `Authorization`, so the helper runs, and it reads the token
from that header itself. It hides a proxy's access header too. We first dismissed that, and a review did not; those headers are now repeated in the section, except ones from `-c`, which would end up on disk.

A request with the header and without a working copy gets one 401, which makes git-lfs skip `.netrc`. Only such users pay the extra trip, to their own replica.
git-lfs appends its configured headers again at each retry, so the server sees from the repeated header that this is the second attempt, and answers 403 with no state.

The 401 has a cost. If a graphical client has replaced the helper list, git-lfs erases that client's valid token. The server cannot tell that from `.netrc`. Challenging only once we have seen a `.netrc` entry would refuse a current
clone whose entry is new. So the challenge is the default, and is turned off when a fetch or a command sees the list replaced. A client that locks before it has ever fetched could still lose its stored token, so we later [reversed that default](bugs/conn9-credential-challenge.md).

## Keeping the revision out of other helpers

Git's helpers cannot stop the `store` that follows a success, and `ephemeral` needs Git 2.46. Two measures:

- A fetch or push through our remote helper gets the plain token.
- If another helper follows ours, git-lfs gets everything in the user name, and an empty password. The Basic header is the same. git-lfs drops empty values, and `git credential approve` does nothing without a password.

Git's own HTTP client keeps the empty password, so `git -c credential.helper=store fetch URL` still stores an entry. That form is marked, and the server ignores its revision without the constant header.
A long password that an earlier release left in a helper is rewritten when we next read it.

We also let Git match helper URLs, by replaying the settings under their own keys. Our prefix match had missed `credential.https://*.example.com.helper`, and then wrote the token to a plain file.

## The loop

A 403 for every wrong token would stop git-lfs from erasing an expired one, or from passing over a wrong `.netrc` entry. The server instead counts consecutive 401s per user name and address, and answers the tenth with 403. That also covers stock clones.
Its false positive is a stock clone whose `.netrc` names another login and that runs ten LFS commands under ten seconds apart: the tenth fails.

## Cost

Processor time in ms of the whole command, medians of 10, three alternating runs, at a load average of 150 on 32 cores:

| Command | Before | After |
|---|---|---|
| `git lfs lock` | 163, 162, 173 | 163, 171, 165 |
| `git causal lock` | 59, 56, 61 | 60, 63, 70 |

## The identity

"One change keeps the id and two replace it" took a container for a copy, and then overwrote the host's id. Now any of these keeps it, in this order: the Git directory's inode number,
unless the original is still there, as for a snapshot; the change time of a file that is never written, for mounts that renumber inodes; host and path together. A copy changes the first two.
The file keeps one record per inode number, so a mount that matches nothing gets a new id and leaves the host's alone. Our first version took the newest record that matched in any way, and a unit test showed the host adopting the container's id.

Checked with a real bind mount and host name under `unshare`. Not checked on Docker Desktop. Windows has no time that a copy must change, so a Linux container there may count as another working copy.
