# The second of a mode change

**Problem.** A `chmod` gives a file a ctime in the current second, and Git compares whole seconds. Once the index has that ctime, a write in the rest of the second that keeps the
size and the mtime is hidden, and `git pull` overwrites it. [An earlier check](independent-check-of-the-artists-tools.md#the-second-after-a-mode-change) showed it for `submit` and `unlock`, and rejected eleven rules.
`lock` and `edit` had the same gap if a stock `git status` refreshed the entry in that second.

## Rule

| Mode change | Rule | Wait |
|---|---|---|
| To read-only | `index.lock` is held from the `chmod` until its second has ended. The file is then hashed, and its entry refreshed | The rest of the second |
| To writable | The entry stays stale, and a record names the file and the second. If Git refreshes that entry, `post-index-change` holds `index.lock` until the second has ended, and gives a later ctime to a file that changed meanwhile | None in `lock`. The refreshing command waits for the rest of the second |
| To writable, without that hook or without nanoseconds in the ctime | `index.lock` is held until the second has ended | The rest of the second |
| Any, if the file's mtime is in that second | None: the entry is racy, so Git compares the content | None |
| Any, on Windows | None: Git records the creation time, which a mode change keeps | None |
| A checkout creates a read-only file | None: the link into the working tree sets the ctime, with or without the `chmod` that follows it | None |

The change to read-only first sleeps without the lock, until 100 ms before the end of the second. The command takes as long, but other Git commands fail for about 120 ms instead of 520.
The wait counts from the ctime's nanoseconds, so a file server's clock may differ. `git commit` runs the hook while its new index is still `index.lock`, so the hook reads that file too,
and reveals an edit through the ctime instead of the index.

The wait [overlaps the request that releases the locks](wide-directories-in-the-client.md#overlapping-the-wait). That entry has its measured cost.

## Rejected

| Rule | Why |
|---|---|
| Wait only as root, or if a read lease fails | Incomplete. Root can write a user's file, and an editor can set the write bit itself. Linux only |
| Set the mtime with the mode | Complete, and without a wait. But an editor that watches the mtime would offer to reload just after a `lock`, which discards the unsaved edit that the artist locked the file for |
| Leave the entry stale after a change to read-only too, and rely on the hook | No wait. But `git reset --keep` would refuse after each submit, libgit2 would list the file as edited, and the limit below would apply to every submit |
| Wait in `lock` too | It would take five times as long, to cover only the limit below |

## Cost in the tests

Summed waits, from a build that logged them, at a load of 120 to 290 on 32 cores. Most test files are saved in the second of their mode change, or are in clones without read-only files.

| Tests | Waits | Seconds of waiting | Summed duration of the tests, s |
|---|---|---|---|
| Every twelfth of `test/artist`, 80 tests | 21 | 16 | 256, without parallel subtests |
| Two seeds of `test/model`, 120 steps each | 29 | 15 | 133 |
| `test/artistpage` | 9 | 5 | Not summed |

## Limit

After a change to writable, the rule needs the hook. It does not cover a program that refreshes the index without running hooks, or a pull that starts between another Git's refresh and its hook.
Both also need the write with the same size and mtime in that second. Stock Git has the same gap after `cp -p` and `git add`, and loses any save between a pull's check and its write.

**Tests.** `TestPullKeepsAnEditThatDirectlyFollowsAModeChange`, `TestGitSeesAnEditThatDirectlyFollows…` and `TestHookRevealsAnEditBetweenARefreshAndTheEndOfTheModeChangesSecond`.
The first two failed in 12 of 12 cases without the rule.
