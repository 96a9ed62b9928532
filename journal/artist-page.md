# The artist's page

## Problem

Tried as a studio would, the product's first drawback was that artists needed a terminal, and learned of a held file only at the submit.
`git causal ui` must do the main job, warn at a save, and answer in 50 ms with 200,000 files, without a second copy of any command's logic.

## Commands run as child processes

| Option | Verdict |
|---|---|
| Call each command's Go code in one long-lived workspace | Not built. A workspace assumes one command: it has HEAD, the configuration and early reads from its start, and commands assign to it. A queue wait would share it with a submit |
| Run this program with `--json` | Chosen. The page has exactly the terminal's guards and remedies, and a cancel is a Ctrl-C. The cost: JSON has no progress and no queue position, so the page shows neither |

Only reads are in process: the listing, the check of a save, and the prefetch. They use a workspace that is replaced, never updated.
The prefetch does not download a file that nobody holds, since the waiting command is about to.

The page sends an action's name or a remedy's commands. A remedy runs only if the process's state still has it, and only if it is a Git command.
A server can word any Git command as a remedy, as it can in a terminal, so the page shows a stock Git command before it runs it.

## Status has two stages

A full status of 200,000 files takes 0.5 s, most of it in `lstat`. A status that trusts the watcher would miss a write through mmap.
So a save is first examined alone, with `snapshot.ListChangesAt` and the offline check, and the full status then replaces that report.

`scripts/measure-ui.py`, in office c, with 200,000 files in 2,735 directories, at a load of 140 to 330 on 32 cores. Medians of 3 to 5, in ms. The versions did not alternate.

| Version | Other users' locks | Save to its state | Directory from the view | Search without a match |
|---|---|---|---|---|
| First | 0 | 31 | 9 | 398 |
| Decoded trees kept while HEAD stays | 0 | 30 | 9 | 113 |
| The same | 42,500 | 495 | 366 | 561 |
| The view in memory, updated from the feed | 42,500 | 24 | 5 | 104 |

The wrong guess was that the first figure met the target: it was measured without a studio's standing locks. 10 ms of each figure is the wait for a save's last event.
A search walks HEAD's trees, so its time grows with the project, also outside the sparse checkout. It was not measured at 2.5M files.

## A status during a save

An editor can delete or rename a file before it writes the new one. A status that scanned the path in between took it for the remains of an interrupted checkout.
The page then cleared the box, and offered a `git restore` that would have overwritten the save. The alert "without locking it" was the default wording for any unsafe
report without a problem text, also of a locked file. All of it stayed until the next status, which a running job delays.

| Rule | Test |
|---|---|
| A warning or a delete is shown only if the file had the same size and mtime, or was absent, before and after that status. Otherwise status runs again, up to twice, and then the path keeps its earlier report | `TestStatusThatOverlapsASaveIsNotShown`, whose proxy finishes the save between the scan and the server's check |
| The check of a single save reports no absent file | `TestSaveByRenameShowsNoDeleteAndLeavesNoTemporaryFile` |
| An event withdraws the report of an absent file that has appeared, with the status's notices, and that of a new file that has disappeared, such as `.blend@` | The same, and `TestReportOfAnAbsentFileEndsWhenTheFileIsWritten` |
| The check of a save is repeated if the index has changed meanwhile, as by a submit | None. It was found by reading |

Each of the three tests fails with the old code. The box needed no rule: without a stored choice it follows the report, and a stored choice already outlasted the file's absence.

| Rejected, without a trial | Why |
|---|---|
| Discard each status during which an event arrived | An event can arrive after the status has ended, polling has none, and one growing log file would stop all updates |
| Compare each mtime with the start of the status | A file from the future would never be shown |
| Let every later save replace the status's report | The clone's view can lack a newer edit, so a true conflict would turn into "without locking it" at each save |

The cost: a delete, or a warning that no save has announced, takes a second status and 200 ms more. A file that is absent for that long is shown as deleted, until it is written.
The times above were not measured again.

A wrong guess in the tests: they held `causal-modes.1.lock` and waited for a job to start. A status takes that lock too, and then keeps the job from starting. They now need no job.

## Details that mattered

- A background status took `index.lock` to refresh entries and modes, which can fail the user's own Git command. Only the first one may now.
- A checkout causes the same events as a save. Events wait while `index.lock` exists, and only unstaged changes count.
- A status that overlaps a checkout takes the new files for edits. It is repeated, up to twice, if the index or HEAD has changed meanwhile.
- A save must outrank a status that has the file as unpushed. Otherwise a quick submit pushes the earlier commit and omits the save.
- Only directories that Git does not ignore are watched. If the system refuses a watch, all are returned, since the user's editors need them, and status polls.
  Checked by hand with `max_inotify_watches` at 100 in a user namespace: saves showed after 1.6 to 3.6 s. No test covers it.
- The secret is in the URL's path. A cookie would go to every port of 127.0.0.1. The browser is given a file that redirects, because a process's arguments are public.
- A browser grants notifications per port, so the process prefers its last port. The price: another account of that computer can predict the origin,
  and could leave a service worker there if the user opened that port while the process was not running.
- chromedp types a character even if the page cancels its key press, so the tests send shortcuts as single events.
