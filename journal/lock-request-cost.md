# The CPU time of a lock request, and three targets under failures

## Problem

`saturate` sustained 17,400 to 18,800 lock requests/s against a target of 50,000, and `mixed` took 4.0 to 4.3 cores against 2.5.
Two targets of [the flood](quotas.md#pacing) and [the starved leader](degraded-replicas.md#on-an-idle-machine) were missed, and neither had been profiled.

Every run here shared a 32-core virtual machine at a load of 160 to 850. So no latency below proves a target, and CPU times vary by a fifth between runs of one build.
