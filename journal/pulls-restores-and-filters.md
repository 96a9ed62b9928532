# Three known issues of the client

## A pull whose download fails

A partial clone has `lfs.skipdownloaderrors`, because an offline switch runs no helper and would otherwise stop halfway. So `git pull` exited with 0 and left a placeholder.
[The earlier options](independent-check-of-submits-scopes-and-resend.md#options-for-the-placeholders) all changed that setting. **The wrong guess** was that the failure had to come from the checkout.
The remote helper already downloads before the checkout, and its exit code can fail the pull's fetch, when no file has changed yet.

Git reads that exit code only before the transfer, or after one that brought a pack. So the helper checks twice: the remote-tracking ref before, and the listed tip after.
A check that fails fetches the branch and is repeated. That lets a newer version cure it, and gives the next pull a remote-tracking ref that fails before its transfer.

| Remains | Why no fix is left |
|---|---|
| `git switch`, and `git merge` after a fetch | They run no helper. Git ignores the exit code of `post-merge`. That of `post-checkout` would also fail the offline switch for which the setting exists |
| A pull at a replica without a majority | A retry cannot succeed there, and reads must continue |
| A pull with a refspec, several branches, or an option whose value is a separate word | Git gives the helper only the joined arguments |

## A restore that repeats a move without evidence

Seed 9900081 restored both ends of a move that had taken two steps, a redirector and then a rename. The redirector named the middle path, so the commit had no evidence of the move, and no link recorded it.
Seed 9910045 restored a move's destination, and an older file over its source. In both, the asset later had two paths.

The check for a second copy had skipped every path that the plan writes. Now, if the plan replaces the asset's current path, it runs the server's move detection on the plan's differences, and asks unless that connects the two paths.
Recording the sources in a trailer was rejected: the restore makes no commit, and the server would have to trust a move that it cannot check.

## Content that a clean filter drops

Staging or stashing such a file makes Git forget that content with any server, so that part is now in the troubleshooting page. The dead end was ours: an update that only dropped content blocked advised a commit,
which found nothing to commit, and whose `git add` had already removed the protection. It now says that no commit can save the edit, and offers `git restore`.
