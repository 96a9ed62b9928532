# The cost of the new rules

**Question.** Merged submits, one lock for an asset and its sidecars, the landing check and quotas all add work to the main job. Does `mixed`
at scale `studio` still get only right answers, and is it slower than at `eb6fd39c`?

## Method

One virtual machine with 32 AMD EPYC cores ran nothing else. The two builds alternated, three times each, with `eb6fd39c` first. *Old* is `eb6fd39c`
with the corrected link emulator. *New* is `68bec6ec` with the [pacing](quotas.md#pacing) of `c9b8c783`. Each used its own driver, because the rules change the expected answers.

```sh
causal-bench mixed --scale studio --packet-links bbr --loss 0.1
```

## Results

No run had a wrong answer. Old 3 is void, because the link emulator was 6.9 ms late at p99. Times are in ms, and pairs are p50 / p99.

| | Old 1 | New 1 | Old 2 | New 2 | Old 3, void | New 3 |
|---|---|---|---|---|---|---|
| Stolen CPU time, % | 2.7 | 1.4 | 12.0 | 0.3 | 22.1 | 0.5 |
| Driver lateness p99 | 19.4 | 4.0 | 6.5 | 4.2 | 8.7 | 3.8 |
| Grants in a | 72 / 122 | 71 / 89 | 72 / 101 | 71 / 89 | 75 / 106 | 71 / 99 |
| Grants in b | 73 / 136 | 72 / 124 | 74 / 118 | 72 / 118 | 77 / 144 | 72 / 126 |
| Grants in c | 89 / 368 | 88 / 208 | 89 / 161 | 87 / 160 | 92 / 177 | 87 / 167 |
| Pushes in c | 89 / 175 | 88 / 131 | 89 / 143 | 88 / 121 | 92 / 136 | 88 / 125 |
| Merges in c | 91 / 203 | 89 / 122 | 90 / 167 | 89 / 125 | 93 / 138 | 89 / 122 |
| Submits in c | 302 / 590 | 291 / 445 | 296 / 510 | 290 / 438 | 301 / 502 | 290 / 477 |
| Landings in c | 338 / 756 | 298 / 821 | 315 / 676 | 307 / 733 | 330 / 819 | 304 / 645 |
| Fetches in c | 179 / 469 | 179 / 274 | 179 / 264 | 178 / 267 | 183 / 279 | 178 / 289 |
| Edit cycles in c | 725 / 3,752 | 707 / 3,629 | 715 / 3,662 | 705 / 3,686 | 737 / 3,498 | 702 / 3,375 |
| 24 MiB in c | 817 / 1,106 | 764 / 1,034 | 756 / 1,090 | 711 / 983 | 758 / 1,114 | 727 / 1,049 |
| Release visible, p99; max | 1,892; 2,236 | 1,163; 1,442 | 1,233; 1,618 | 1,225; 1,487 | 1,339; 1,642 | 1,114; 1,364 |
| Cores at a; b; c | 3.7; 3.2; 4.3 | 3.3; 2.9; 4.0 | 3.2; 2.8; 3.8 | 3.2; 2.8; 3.9 | 3.3; 2.9; 4.0 | 3.2; 2.8; 3.8 |

Medians and cores show no cost. **The tail is undecided.** The host stole more from each old run than from its new one, so the lower new figures are no gain.
On an earlier day, with 0.4 to 0.7% stolen, `eb6fd39c` had a grant p99 of 122 to 139 ms in c and 99 to 108 ms in b. The new build has 160 to 167 and 118 to 126 ms at a like share.
Those runs did not alternate with these, so they neither prove nor exclude a regression of 20 to 40 ms. The next step is to alternate both builds on a quiet host. [That was done later](grant-path.md#the-rules-did-cost-time).

`crunch --duration 15s` ran after each new run, with no old run beside it and no wrong answer:

| | New 1 | New 2 | New 3 | A build from before `ca1eb86`, on an earlier day and emulator |
|---|---|---|---|---|
| Stolen CPU time, % | 2.1 | 2.6 | 0.2 | 0.2, 0.6, 6.0 |
| Grant p99 in a; b; c | 81; 92; 104 | 86; 100; 112 | 84; 96; 118 | 76–84; 79–86; 94–103 |
| Push p99 in a; b; c | 77; 103; 121 | 82; 102; 110 | 80; 94; 96 | 76–86; 78–81; 92–101 |
| Release visible, p99 | 251 | 253 | 252 | 210–212 |
| Cores at a; b; c | 2.5; 2.9; 2.9 | 2.6; 2.9; 3.0 | 2.4; 2.6; 2.7 | 2.0–2.5 |

These are worse in b and c, and use more CPU. Whether the rules, an earlier change or the emulator causes that was not measured.
In the earlier runs the second version (`33e25ab`) had a grant p99 of 76–85, 76–88 and 92–105 ms, with 2.7 to 3.2 cores and 4 to 23% stolen.

## The driver lost the trunk after an empty replay

`TestMixedReportsNoWrongAnswerWhenTheMajorityIsPaused` failed in 4 of 25 runs, with submits that were "not its landing on the trunk" or refusals that named no changed file.
A dump of the trunk showed this sequence:

1. A replica without a majority merges a submit S provisionally, as M.
2. The driver repeats S at another replica, where it lands.
3. The replay merges M, which changes no file. No reply names that commit, so the driver's model stopped before it and rejected every later submit.

The server is right: it has answered with M and may have served it, so M must become an ancestor of the trunk. The driver now reads the trunk after an uncertain submit. It accepts such
a commit only if it keeps the tip's tree and its submit has landed before. The test is unchanged, and passed 35 of 35 runs, in which the driver accepted 4 empty replays.
`TestTrunkAcceptsAReplayWithoutAReplyOnlyIfItRepeatsALandedSubmitAndChangesNothing` covers both conditions.

That was one cause of two. With the race detector on a busy machine the replay often comes before the repetition, which is then answered with M. The driver looked for the landing in
the history of that answer, which lacks the replay's merge. It now looks in the trunk's history, and accepts an answer that is an ancestor of the trunk and a merge of the submit.
