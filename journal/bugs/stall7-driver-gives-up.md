# STALL7, the driver's part: late answers became thousands of wrong ones

**Found by** a run of `mixed` at scale `studio`, with 2,830 reports. The [server's part](stall7-repeated-submit.md) was fixed first.

**Causes.** The driver learns a submit's revision only from its reply, and follows the trunk only through those replies.

1. After a refusal that named an unknown revision, it waited 90 s. At a load average of 300, submits took up to 160 s. That run had 596 reports, and the 20 that it printed were all "did not edit it".
2. It abandoned a request after 90 s of retries. With one core per replica it abandoned submits, lost track of the trunk, and made 5,751 reports: missing revisions that were "no link", chains that differed, and fetches of unknown tips.

**Fix.** It waits until every earlier submit has its answer. With a `--drain-timeout` above 90 s, it retries for as long as the run waits. Otherwise the limit stays.

**Evidence that the reports were the driver's.** The same overload, with submits of up to 496 s, was then checked to the end with no wrong answer.

All runs have seed 77, and shared 32 cores with other work. Their latencies do not describe a cluster with its own cores.

| Run | Load average | Wrong answers | Slowest grant | Release seen after its reply, p99; slowest |
|---|---|---|---|---|
| `mixed`, twice | 59 to 171 | 0; 0 | 5.7; 7.5 s | 2.0; 3.9 s and 3.6; 6.6 s |
| `failover`, three times | 100 to 310 | 0; 0; 0 | 4.9; 9.2; 1.9 s | At most 2.4; 4.4 s |
| `crunch` | 66 to 130 | 0 | 0.21 s | 0.2; 0.5 s |
| `mixed --cores 1 --drain-timeout 600s`, void because 80,175 clients never started | 128 to 436 | 0 | 85 s | 17; 32 s |

**Open.** Under overload, some releases took over 5 s from their reply. The figure includes the watchers' own wait for a core, and the time of one
whose stream had ended. The driver does not tell those apart from a connected client's, so these runs neither prove nor refute that promise.

**Test.** `TestWaitForARevisionOutlastsEarlierSubmitsOnly`. The longer retries have only the run above.
