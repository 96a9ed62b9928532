# The client's figures before it was rebuilt

*The second version* is `33e25ab`, and *the earlier build* one from shortly before `ca1eb86`.

## Beside `mixed`

```sh
causal-bench clients --scale studio --packet-links bbr --loss 0.1 --duration 90s --cores 0 --memory-limit 4GiB --large-asset-bytes 50331648 \
  --lock-rate 400 --push-rate 10 --fetch-rate 10 --check-rate 50 --merge-rate 1.5 --landing-rate 0.5 --watchers 180 --list-rate 0.5 \
  --bulk-files 2000 --large-edit-rate 0.1
```

These are `git causal` commands in a sparse clone in office c, with Git 2.39.5 and git-lfs 3.3.0. Three replicas, the links, the driver and the clones
share one 8-core virtual machine, so `mixed` runs at **a tenth of its rates**, with half of its landings. The versions alternated on three such machines,
for four runs of the second and five of the earlier build. A fourth machine added two runs of the latter, without `--large-asset-bytes`.

Ranges span the runs' medians. A run has only a few samples of a step, and one of the clone, the list, the missed commits and 24 MiB. The second version
had time for only one of each step, in clones that had more to catch up on, so compare its `git pull` and its rows with 200,000 files with the slowest sample.
One machine lost 9 to 17% of its CPU time to its host, and the others up to 4%. The handoffs were measured with a prefetch during the wait, which the client no longer does.

| Step, ms | The second version | The earlier build | Its slowest sample | Target |
|---|---|---|---|---|
| `lock`, granted | 154–236 | 129–166 | 197 | 121: missed |
| `lock`, refused | 316–471 | 127–163 | 234 | 121: missed |
| `lock --sync` | 965–1,536 | 376–519 | 709 | 400: met in 2 of 7 runs |
| `lock --sync` that carries an edit from another branch | 1,200–1,786 | 635–809 | 2,613 | 400: missed |
| `submit` of one small file | 1,307–1,929 | 408–594 | 702 | 500: met in 2 of 7 runs |
| `submit` after that carry | 1,311–1,728 | 511–696 | 872 | 500: missed |
| Handoff to a waiter, from the end of the holder's `submit` | 702–811 | 249–460 | 498 | 500: met |
| The same from another branch | 1,102–1,421 | 460–698 | 780 | 500: met in 3 of 7 runs |
| Handoff, from the start of the holder's `submit` | 1,671–2,028 | 563–1,032 | 1,085 | |
| `clone` of one directory | 22,413–27,853 | 4,850–6,586 | 6,586 | 5,000: met in 2 of 7 runs |
| The whole cycle with `git` and `git lfs` | 14,778–18,809 | 6,783–9,110 | 13,992 | 3,000: missed |
| Its `git pull` | 11,305–14,975 | 1,241–1,925 | 3,367 | |
| Its `git push` | 2,720–4,194 | 4,358–6,324 | 8,913 | |
| That cycle after `setup --replace-push-hook` | | 2,630–3,523 | 4,751 | 3,000: met in 6 of 7 runs |
| `status` | 243–490 | 229–272 | 433 | |
| `unlock` | 423–618 | 417–511 | 645 | |
| `locks --all`, with 50,000 locks | 1,684–2,695 | 1,511–2,048 | 2,048 | |
| `lock --sync` after 5,000 missed commits | 3,383–4,325 | 3,334–4,244 | 4,244 | |
| `lock --sync` with 200,000 files checked out | 4,391–5,423 | 1,651–3,867 | 4,850 | |
| `submit` with 200,000 files checked out | 2,662–3,555 | 2,130–2,761 | 3,031 | |
| `lock --sync` of 24 MiB | 1,364–1,610 | 723–969 | 969 | |
| `submit` of 24 MiB | 2,695–4,964 | 1,847–2,900 | 2,900 | |

These runs' stock `git push` includes a search for 12,000 branch tips that the client no longer makes. Without it, a push to one replica on loopback took
2.2–2.5 s, against 2.2–2.4 s with the second version's client, in three alternating runs on an overloaded 32-core machine. About 1.5 s of that is the
git-lfs hook reading every directory. The clone's figure is with the replica's cached pack; the
first clone at a replica also waits for that pack, which these runs do not time.

## With one replica on loopback

These are whole commands in a sparse clone with 9,587 files, of a repository with 2.5M files, 12,000 branches and 50,000 live locks.
One replica ran on loopback, on a busy virtual machine with 32 AMD EPYC cores and Git 2.39.5. Add your office's round trips.

| Command | Time | The server's part |
|---|---|---|
| `git causal lock FILE`, median of 30, three runs | 34 to 35 ms | 2 ms |
| `git causal status`, the same | 42 to 43 ms | 1 ms |
| Both, on a new branch with an unpushed commit | 45 to 47 ms; 62 to 64 ms | 2 ms |
| The first `status` after another user's batch of 47,500 files | 0.3 to 0.5 s | |
| `git causal submit -m` of one small file | 0.7 to 0.8 s | |
| `git causal lock` of directories with 115,000 files | 4.9 to 5.3 s | |
