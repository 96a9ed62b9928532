# Large commands on a slow link

> The figures here with large uploads on packet-level links include the delay of [an emulator that was late](link-emulation.md#the-emulator-was-late), which was over half of
> the grant p99. Comparisons between such runs need repeating before anything is built on them.

## Problem

A pack of up to 256 KiB rides in its log entry, and entries reach a follower in order. At 20 Mbit/s one such entry holds all later ones for
100 ms. In `causal-bench interference --slow-paths 'nothing,many pushes' --packet-links bbr --mbit 20`, one user's 100 pushes of 240 KB took the worst
office's grant p99 from 98 ms to 27.9 s.

## Options

| Option | Verdict |
|---|---|
| A lower limit for packs in the log | Many small pushes still fill the link, and so do the pieces of a staged command. Not built |
| Cut commands into pieces, and pace them by the delay of their commits | A second congestion controller, whose signal includes syncs and collections and misses the voter outside the majority. Not built |
| Send the bytes ahead of the entry, as bulk traffic, and leave them out of the append | Built, `e0010c6`. It needs no estimate, changes no stored format, and reuses the omission of a follower's own batches |

It costs a command above 24 KiB one more round trip, and the slowest voter's link sets the pace.

## Measurement

Eight shared cores, one figure per run. Without the pushes the p99 was 98 to 100 ms.

| Build | Grant p99 in the worst office during the pushes |
|---|---|
| Before | 27,918 ms |
| Bulk commands, with the later transport | 300 and 237 ms. The first second has 305 to 349 ms, and the median second about 100 |
| The same, starting at 2.25 MB/s and rising with the delivered rate | 371, 212 and 151 ms. Not kept: the first second still had 273 to 504 ms |
| That build at 1 Gbit/s | 186 ms |

The aim of 30 ms above the quiet p99 is missed. Part of the first second is not the link, since it remains at 1 Gbit/s; the pushes' CPU and disk use on the shared
cores is the likely cause, and was not traced. Later seconds with 140 to 180 ms probably are the transport's searches for capacity.

## Batches of submits

Bulk commands cost a quarter of the submit rate: 306, 320 and 303 a second, against 434, 419 and 427 for `33e25ab` in alternating runs of
`causal-bench submit`. A trace showed the sequencer waiting in `Propose` for 4.75 of 6 s. A one-file submit takes 810 compressed bytes, so a batch of over 30
passed 24 KiB and took a second round trip, and a branch has one batch in flight.

| Option | Verdict |
|---|---|
| End a batch at 24 KiB | Not built. 30 submits for each round trip and evaluation are about 350 a second |
| A higher limit for all commands without a user | Not built. It would also admit one large submit, and the pieces of a staged command |
| 1 KiB for each submit in the batch, which separate commands would also get | Built. 399, 412 and 354 a second, against 352, 410 and 389 for `33e25ab`, alternately on another machine |

The shared rate of 1 MiB/s still applies. By calculation, a batch of 82 submits holds a link of 20 Mbit/s for 26 ms; grants beside it were not measured.

## Wrong guesses

- **"Commands without a user are few."** Locks of up to 100 files had no user and shared one allowance, and commands below 64 KiB were not
  compressed. In a burst of `mixed` most locks of several files therefore became bulk. Every request now has its user, and commands are compressed from 1 KiB.
- **"The bulk class is fast enough."** Its connections take turns, so beside an upload of 20,000 objects a bulk command waited for up to 14 s. The stream of bulk
  commands now gets half of the rate: 43% of a simulated link beside 40 transfers, where a turn gives it 2%.
- A timeout for lost transfers would repeat those that only wait for a slow link. A probe on the same ordered stream tells the two apart.
