# The duration of CI

## Problem

A run took 40 minutes on 32 cores: 26 for the parallel phase and 13 for the fault tests. A failure in the first phase skipped the second.

## Causes and changes

Other work kept the load average between 60 and 250, so the figures are CPU seconds, of one run each. Both sides of a comparison on
`test/artist` ran at the same time. Its sample is every 32nd test, with Git 2.56, and includes linking the programs.

| Cause | Evidence | Change | Gain by itself |
|---|---|---|---|
| `internal/chain` ended last, on one core | Its in-memory history scanned up to 20,000 files for each `FindDirectory`, and walked all ancestors for each `IsAncestor` | Both are indexed on first use. The random histories run side by side | With the race detector 977 to 194 CPU s, and 985 to 105 s elapsed |
| ext4's search for a free inode | `recently_deleted`, below `find_inode_bit`, had 16% of the samples. It skips inodes that were freed in the last seconds, and the tests free thousands | `test/artist` and `test/model` use `/dev/shm` if it has 8 GiB | Sample: 248 to 221 CPU s. Over 34 tests with clusters of their own, the files peaked near 0.6 GiB |
| Runs of git-lfs in the fixture | 14 tests executed 2,744 programs. Nearly half were the `git config`, `git remote` and `git rev-parse` with which git-lfs starts | `seedStudio` uses `git fast-import` and the Go client. `Clone` skips `git lfs update` if the filter has installed the hooks | Sample: 212 to 177 CPU s |
| Four slots, whatever a job's size | Most of the 120 small jobs use one core | Each job reserves two to eight cores, from its CPU time divided by its elapsed time. The large jobs keep their eight | Not measured by itself |

The list of jobs is unchanged. `test/e2e`, `test/faults` and the storage packages stay on the disk, because they test syncs and file identity.

## Not done

- The fault tests still run one at a time: any overlap raises their load. With the race detector, `test/faults` alone needs 9,900 CPU s, so 20 minutes for everything is out of reach
  without changing its workload.
- One cluster for all tests without faults existed already. The replicas are about a tenth of the samples; the rest is flat, in `fork`, `exec` and page faults.

## Wrong guesses

- **"Go programs waste system time on 32 threads."** Confining the sample to eight cores changed nothing: 220 CPU s against 221.
- **"A profile at 199 Hz shows where the time goes."** It covered 52 of 236 CPU s, because most processes end before their first sample. A period of 0.2 ms is needed.

## Whole phases

On 32 otherwise quiet cores, the parallel phase of 54870e03 ended after 1,325 s, including 113 s of set-up. The exclusive jobs of b284bf95 took 850 s, beside a fault recording.
That is about 35 minutes, against the aim of 20. Both runs of `test/artist` end after 13 minutes, and `test/faults` with `-race` takes 9.

A whole run of 460a1ea7 in a clean clone, with an empty build cache and other tests beside it, passed in 1,997 s. The four exclusive jobs took 536 s of that.

**A lost run.** One whole run was started from a worktree that was deleted a moment later, so it never began, and nobody read its log for 20 minutes.
That commit then failed CI on [one race in the simulation](flaky-tests.md).

At 442d05ca, on an idle machine with a filled build cache, a whole run passed in 1,412 s: 948 s until the end of the parallel phase, and 464 s for the exclusive jobs.

## On 8 cores

`test/faults` with the race detector started eight clusters, and the kernel killed it at 31 GiB. It now starts one per 12 GiB and four cores. The whole run had taken 3,324 s from an empty cache, with the cores idle for a third of it:
a job reserved cores by its directory, and one that did not fit held up the rest. Now a package reserves three cores if its tests start clusters and otherwise one, and the first job that fits starts. The list of jobs is unchanged.
The jobs' CPU time alone was about 35 minutes on 8 cores before this release's tests were added.

**Compiles, not tests, saturated the machine** when nine checkouts shared it. Without `-trimpath` each compiles all packages for itself, with and without the tag `simulateddisk`, and again after each rebase.
The load passed 100, the build cache grew by 1 GB a minute, and a run beside them needed 14 minutes to compile, so it was stopped. Set `GOFLAGS` for all checkouts before they start.
