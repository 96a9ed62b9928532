# The memory limit must leave room for garbage

## Problem

While a follower rebuilt its disk under `crunch`, the leader fell behind and stayed behind, so the healthy offices waited too. A heap profile a minute in
showed 280 MB of log entries kept for that follower, in a live heap of 980 MB. The log may grow to 512 MiB, and Go's limit is 1,344 MiB. As the live
heap nears the limit, collections run back to back; requests then queue, and they are live too.

An earlier run on an idle machine had a p99 of 375 ms and a rebuild of 90 s. A busy machine makes the rebuild longer, and so the log.

## Options

| Option | Result |
|---|---|
| A fixed limit | Grant p99 at the leader: 25.2 and 20.4 s. The rebuild took 187 and 185 s, and the leader had 1,822 MiB of anonymous memory in the first run |
| The limit is at least 1.5 times the live heap, plus the stacks (chosen) | 0.74 s. The rebuild took 107 s, with 1,946 MiB |
| Shrink the tree cache by the log's size | Not built. It covers one cause, and costs CPU when there is least |
| A higher default | Not built. The heap would always grow to it, and any fixed limit has the same cliff |

These are single runs of `causal-bench interference --slow-paths snapshot --scale studio`, on a machine with other work at a load of 24 to 36.
On an idle machine the chosen option gave 0.49 and 0.51 s. The fixed limit did not even keep memory down, because it is soft. An idle or ordinary replica is not affected, since its live heap is about half of the limit.

## The default follows the machine

Under `mixed`, 825 MB were live below a Go limit of 1,344 MiB, and the collector ran 46% of the time. With `memory_limit` 8 GiB and no other change, grant p99 fell from
2.8 to 5.4 s to 0.4 to 2.3 s, and no other single change helped as much. So "a higher default" above was the wrong option to dismiss: the cliff is the same, but a studio's server is far from it.

The default is a third of the machine's or the cgroup's memory, since the limit is soft and peaks reach twice it, and at most 8 GiB. `causald init` no longer writes a
value, because it runs on another machine than most replicas. `causald dev` keeps 1,536 MiB for each of the replicas that share its machine.
