# An independent check of the last fixes

A reviewer who wrote none of them checked 22eefc4c, b1f4c8f5, 53ea889b, 762391c6 and four cleanup commits. The machine had a load of 150 to 200 on 32 cores.

## A signal left `index.lock` behind

[The second of a mode change](second-of-a-mode-change.md) holds the lock for 120 ms in `unlock`, and for up to a second in the hook. A script signalled the process group during that time, as a terminal does.

| Stale locks in 3 runs, with Git 2.39 | `unlock`, before | The hook, before | Each, after |
|---|---|---|---|
| One Ctrl-C | 1 | 0 | 0 |
| Two, 10 ms apart | 3 | 3 | 0 |
| The terminal closes | 3 | 3 | 0 |

Git 2.56 also left none afterwards. **Cause.** A second signal ended the process at once, and SIGHUP was not handled. Git forwards a signal to its subcommand, so one Ctrl-C can arrive twice.
That applied to every command, including the rollback of an update.

**Rule.** SIGINT, SIGTERM and SIGHUP cancel the command, and SIGHUP stays ignored under `nohup`. Further signals within a second are duplicates, since Go does not report a signal's sender.
A later one removes the process's index locks and exits. SIGKILL still leaves the lock, as it does with Git.

## A hook that ran another program

`lock` skipped its wait if the hook's text contained `record-index`. In a clone that eb6fd39c had set up, with that program still at its path, the hook settled nothing. Neither did a hook whose program had moved.
In both, an edit with the same size and mtime was hidden from Git. **Rule.** The hook counts only if `setup` wrote it and it names the running executable. Otherwise `lock` and `edit` wait.

## Seed 179

The harness was wrong. `Log.Close` returns the error of a background removal of segments, as it should, and the harness required no error after it had injected one.
It now accepts only the injected error there, and ends the process after it, as package `consensus` does. Seeds 150 to 209 pass.

## No fault found

| Part | Tried |
|---|---|
| Mode changes | A save during the wait, the user's own hook, `core.hooksPath`, a linked worktree, an mtime in 2040, and `lock` and `unlock` beside a waiting hook. For 2,000 files, `lock` took 0.5 s and `unlock` 0.9 s |
| Unreliable links | Six kinds of partition whose links resume at different times, with 10 seeds in the simulation. A later cut at the leader failed no command. Restarts and pauses had tests already |
| Blender 3.4 | Open by a relative path, lock, save, revert, save outside the clone, reopen and submit gave no false warning |
| The page | Read only. The repeated check of a save now has a test |
| The cleanup commits | Read only: 4661fb97 and 24f769ea in full, d0fb8f5c and b4eccdab in part |

## Costs that remain

- If a background `git status` refreshes the index just after a `lock`, its hook holds `index.lock` for the rest of that second. A stock `git add` in that time fails, and must be repeated.
- The hook added 22 ms to each `git add`, in one run of 20.
- After the add-on is enabled with a file open, a reload writes `NAME.unsaved-1.blend` even without an edit, because the data may be from a recovery.

Not checked: a ctime in the future, the page in a browser during a wait, and Blender 3.6 or later.
