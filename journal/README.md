# Journal

Each file has one design decision: the problem, the options tried with their numbers, the choice, and what failed. A file describes the code of its
day, so [the manual](../README.md#documentation) has today's behaviour. [bugs/](bugs) has one file per bug.

## The product and its rule

- [A Git remote, not a new version control system](git-remote.md)
- [What "contains the head" means](contains-the-head.md)
- [One planner, one rewriter, one way out](one-planner.md)
- [Splitting internal/chain](chain-packages.md)
- [A branch name keeps its scope, and a lock needs a base revision](branch-scopes.md)
- [Which commits are in a scope](scope-membership.md)
- [An asset and its sidecars have one lock](sidecars-share-a-lock.md)
- [A submit lands as a merge, and text merges as in Git](merged-submits.md)
- [Replays decide by recorded pushers and ancestry](replays-by-record.md)
- [An unlanded edit reaches a trunk only by choice](chosen-landings.md)
- [Moves](moves.md)
- [Compound moves](compound-moves.md)
- [A carry is complete, or asks](carry-references.md)
- [Where a carry goes, and when it is published](private-carries.md)
- [Content from another scope, and records that stop counting](foreign-content.md)
- [Checking a merge only where it could discard something](short-merge-check.md)
- [Released clients at merges of moves](old-clients-at-merges-of-moves.md)
- [Abandoned work](abandoned-work.md)
- [Protected refs and new names](protected-refs.md)
- [The cost of the new rules](cost-of-the-rules.md)
- [The rules did not shrink the client](size-after-the-rules.md)
- [The last known wrong answers before the speed work](last-known-wrong-answers.md)
- [Linearizable refusals against local ones](refusals.md)
- [One check that an asset keeps its GUID](asset-identity.md)

## Consensus and state

- [One Raft group](one-raft-group.md)
- [One round trip from every office](one-trip.md)
- [The state machine has one command](state-machine.md)
- [An overlay in front of Pebble](state-overlay.md)
- [Prepare, evaluate, commit, and staged commands](write-path.md)
- [Storage of the Raft log](raft-log-storage.md)
- [Bytes per command between replicas](bytes-per-command.md)
- [Large commands on a slow link](bulk-commands.md)
- [The CPU cost of consensus, the log's syncs and the far office](consensus-cpu.md)
- [Simulating consensus](consensus-simulation.md)
- [Failover and leader placement](failover-and-placement.md)
- [Forked logs, stalled leaders and late messages](forks-and-late-messages.md)
- [Empty, old and corrupt disks](disk-rejoin.md)
- [Intact voters that waited, and a majority that is really lost](lost-majority.md)
- [Replicas that are far behind](lagging-replicas.md)
- [Catching up under load](catch-up-under-load.md)
- [One cut link](one-cut-link.md)
- [Peer identity and the first admin](peer-identity.md)
- [Splitting the server's use cases](server-packages.md)
- [File records join the read set by default](read-set-by-default.md)

## The grant, the feed and the links

- [From the baseline to one trip + 10 ms](crunch-latency.md)
- [What sets the slowest grants in `mixed`](grant-tail.md)
- [Shortening the path of a grant](grant-path.md)
- [Stalls on the path of a grant](grant-stalls.md)
- [Two processes per office](two-processes.md)
- [What single changes gain](gains-by-reversion.md)
- [The server's missed targets](missed-server-targets.md)
- [Where the main job's time goes](where-the-time-goes.md)
- [The cost of a lock, from the socket to the state](lock-path.md)
- [The CPU time of a lock request, and three targets under failures](lock-request-cost.md)
- [What a replica allocates, and what its heap costs](allocation-under-load.md)
- [The memory limit must leave room for garbage](memory-headroom.md)
- [Feed fan-out](feed-fan-out.md)
- [Releases reach a watcher in time, or its stream ends](feed-deadlines.md)
- [Lock lists and ref listings](long-lists.md)
- [Nobody waits for another user's work](waits.md)
- [Locks that nobody was told of](unreported-locks.md)
- [Lock requests that arrive after their release](late-lock-requests.md)
- [A peer transport for long, lossy links](peer-transport.md)
- [Authenticating datagrams](datagram-authentication.md)
- [Sharing a link with other traffic](shared-links.md)
- [What a replica sends to its clients](client-traffic.md)

## Failures and overload

- [Degraded replicas](degraded-replicas.md)
- [Quotas per user](quotas.md)
- [Overload](overload.md)
- [Damaged and full disks on real processes](damaged-disks.md)
- [What the journal of provisional pushes holds](provisional-pushes.md)
- [What a stale replica serves, and what a clone takes from it](stale-tips.md)
- [What a request may wait for, around a partition](waits-when-cut-off.md)
- [Tokens after a restore](tokens-after-a-restore.md)
- [One list of checks for every push](one-list-of-push-checks.md)
- [A replica's served tips only advance](monotonic-served-tips.md)
- [A backup directory belongs to one cluster](backup-directory-owner.md)

## Git objects and assets

- [Git objects are received and read in Go](git-object-store.md)
- [Small fetches are built in Go, and clones extend a cached pack](git-fetch.md)
- [A wide tree is a patch on a base](wide-trees.md)
- [Object storage](object-storage.md)
- [Storing many small LFS objects](small-lfs-objects.md)
- [Sending an edit as a delta](edit-deltas.md)
- [Compressed deltas and resumption for clients](client-transfers.md)
- [One fetch per absent LFS object](single-fetch.md)
- [Cache replicas](cache-replicas.md)
- [Many cache replicas](many-cache-replicas.md)
- [The order of repair and restore](restore-order.md)
- [Garbage collection](garbage-collection.md)
- [Purge](purge.md)
- [The import uses the bulk path](import-uploads.md)

## The client

- [Splitting the client's two large types](client-packages.md)
- [The client reads Git's files itself](in-process-git.md)
- [The index, the scan and the checkout in Go](working-tree-in-go.md)
- [What `submit` still did for the whole tree](submit-in-process.md)
- [The trips and processes of the artist's cycle](artist-cycle.md)
- [Overlapping the fetch of a sync and the upload of a submit](overlapped-transfers.md)
- [The client's local work with 200,000 files, and the wait of a mode change](wide-directories-in-the-client.md)
- [What `git causal` adds to the server's time](client-latency.md)
- [Lost work and wrong answers in `git causal`](client-audit.md)
- [Remedies are values](typed-remedies.md)
- [Advice for the user's shell](shell-advice.md)
- [How `lock --sync` catches up](catch-up.md)
- [Resolving conflicts in the client](conflict-resolution.md)
- [Content survives Git's conversions and the LFS settings](content-conversions.md)
- [Three known issues of the client](pulls-restores-and-filters.md)
- [Carrying the base revision past other credentials](credentials.md)
- [How lock state reconciles with clones](clone-reconciliation.md)
- [Locks that belong to a working copy](working-copy-locks.md)
- [Which file contents a partial clone keeps](offline-contents.md)
- [A clone that believes the server has its commits](missing-work.md)
- [Resend repeats exactly, or publishes nothing](exact-resend.md)
- [A rescue on a rewritten branch, and forced pushes](rescue-of-rewritten-branches.md)
- [The client on a model of Windows](windows-file-system.md)
- [A commit has exactly what was planned](planned-commits.md)
- [One check before a file is replaced](one-check-before-a-replacement.md)

## Artists' tools and access

- [The artist's page](artist-page.md)
- [Read-only files, and editors](read-only-files.md)
- [Read-only until locked, second design](read-only-until-locked.md)
- [The second of a mode change](second-of-a-mode-change.md)
- [The Blender add-on](blender-add-on.md)
- [Which version Blender has in memory](blender-version-in-memory.md)
- [Browsing files and edits on the server's pages](web-file-browser.md)
- [Groups, rules, statuses and the push log](access-rules.md)
- [Approvals, the limit on statuses, and deleted names](access-known-issues.md)
- [Sign-in at an OpenID Connect provider](sign-in.md)
- [Webhooks](webhooks.md)

## Measuring and testing

- [Baseline](baseline.md)
- [The last measurements of 0.5.0](final-measurements.md)
- [The benchmark's driver](benchmark.md)
- [The workload `mixed`](mixed-workload.md)
- [The workload `assets`](assets-workload.md)
- [Emulating office links](link-emulation.md)
- [Comparisons with earlier releases](earlier-server-figures.md)
- [The client's figures before it was rebuilt](earlier-client-figures.md)
- [Checking the promises from outside](fault-test.md)
- [The model test of whole clones](model-test.md)
- [Replaying real histories](history-replay.md)
- [Comparing the code with Raft, Pebble, S3 and POSIX](dependency-audit.md)
- [The duration of CI](ci-duration.md)
- [Flaky tests of the packages](flaky-tests.md)
- [Tests that depended on the machine's speed](tests-under-cpu-starvation.md)
- [Leads that nobody has followed](open-leads.md)

## Independent checks

- [An independent check of the access rules and the pages](independent-check-of-access-and-pages.md)
- [Independent check of transfers, caches, deferred restores and purges](independent-check-of-assets.md)
- [Independent check of carries, content checks and advice](independent-check-of-carries-and-content.md)
- [Independent check of sidecars, landings and moves](independent-check-of-sidecars-landings-and-moves.md)
- [Independent check of sign-in, tokens and webhooks](independent-check-of-sign-in-and-webhooks.md)
- [An independent check of submits, scopes and resend](independent-check-of-submits-scopes-and-resend.md)
- [Independent check of the artists' tools](independent-check-of-the-artists-tools.md)
- [An independent check of the rebuilt client](independent-check-of-the-client.md)
- [An independent check of the speed work on the grant path](independent-check-of-the-grant-path.md)
- [An independent check of the last fixes](independent-check-of-the-last-fixes.md)
- [A review of changed tests, and of three fixes from model seeds](review-of-changed-tests.md)
- [A third independent check: the release, with real clones, sign-in and a restore](independent-fault-check-3.md)
- [A second independent check: degraded replicas, webhooks, access and LFS](independent-fault-check-2.md)
- [An independent check of degraded replicas, quotas and merged submits](independent-fault-check.md)
- [Reconnecting clones and catching up, at full size](independent-check-of-the-limits.md)
- [Independent checks of the fixes of 0.6.0](independent-check-of-the-invariants.md)
