# Lock requests that arrive after their release

## Problem

A lock request waits at a paused or cut-off replica. The user gives up, locks and unlocks elsewhere, and the replica returns. The
request is then evaluated on the current state and takes the lock, 9 times of 9. A request id does not help: the second lock is
another request. The compare-and-swap does not either: a conflict makes the replica evaluate again.

With the check removed, each of the five tests of a late request in `test/artist/laterequest_test.go` fails in 5 runs of 5.

## What the server remembers

| Option | Verdict |
|---|---|
| The releasing user in the file's release marker | The next holder's grant replaces it. A time in it would also make the marker unpredictable, which costs the one-trip grant after a release |
| One marker per user | Any release would make the user's concurrent lock of another file look late |
| One record per user and file | Exact, but grows forever and doubles the command of a 200,000-file release |
| One record per user and hash of the file, 4,096 hashes | Chosen. 38 bytes more per release, nothing per grant, and at most 4,096 more writes in a batch |

A grant reads the record only if the file changed after the request's bound, so a stock grant nearly never does.

## The bound on a request's age

`git causal` sends the version of its last release, which it has from that reply at no cost. A release by another client costs it one
more request. The first design repeated the request unconditionally, and so a command that was still waiting undid the unlock after
all. The refusal now carries the release's age, and the client repeats only if the release is older than its request.

A stock request has nothing. These were considered by reasoning, and only the last was built:

| Option | Verdict |
|---|---|
| Refuse every lock for a second after an outage | Adds a second to each failover, for a case that is rare |
| Drop a request whose client has closed the connection | The client is often still waiting |
| The kernel's time of the last received data | Linux only, and blind to a TLS handshake in the accept queue, to git-lfs's first unauthenticated request, and to a paused virtual machine |
| The applied sequence at arrival alone | Refuses an unlock in one office followed by a lock in another, whenever the second has not applied the first |
| Notice outages, and refuse only if the user released this file during one | Chosen. Two samples per request take 0.3 µs together and allocate nothing |

The release's wall-clock time separates "not applied here yet" from "made after the request arrived". It is the only use of a clock, and
a wrong one costs a repetition or misses a late request.

Wrong guess: that only releases elsewhere could fall into a pause. A release that is in flight at the paused replica does too, so a
loop of locks and unlocks at one replica would be refused after a short stall. A release that this replica evaluated and applied
before it read the request is now exempt.

## Refusals after an unknown outcome

`client` took a 409 as proof that an earlier attempt had failed, although that attempt could still commit. Returning the unknown
outcome instead is honest, but would stop `lock --sync` and `--wait` at every failover, since both start from a refusal. So a repetition
says that it is one, and its refusal is committed as the request's outcome. Ordinary refusals still write nothing.
