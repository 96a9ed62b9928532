# Resolving conflicts in the client

## Problem

The server kept its promises, yet `git causal` lost edits. The client had its own copy of the chain rule, and three
callers used it in three ways. Each of these was reproduced with default settings:

| Steps | Result | Cause |
|---|---|---|
| Rename and edit a stale file, while a third branch has deleted it | The landed edit vanished from `main` | Every delete has the same content, so the user's delete passed for the later link |
| Edit text on a branch, make it lockable on `main`, merge | The edit was dropped | Off-chain content counted as older than link 0 |
| Revert the older of two edits | Only the code was reverted | The merge driver never received the base |
| Merge a delete that was squashed | The file stayed, and the refusal advised the same command | The copy ignored anchors |
| Merge two links of lockable text | A line merge of both | A clean result of Git's was taken for the user's own |

## Options

The difficulty is that the interesting commits are unpushed, so the server cannot look them up.

| Option | Verdict |
|---|---|
| Fix the copy: download anchors and destinations too | Rejected without building it. The rule gained moves, symbolic links and new base links while this was written, and each would have been needed twice. |
| Run `internal/chain` in the client, over a downloaded ledger | Rejected without building it. The move check reads other files' chains on demand, which costs a trip per read. |
| Upload a pack and do a dry run | Rejected without building it. It is exact, but `status` would upload content, and uncommitted files have no commit. |
| Describe the unpushed commits, and let the server run its push check over them | Chosen. |

A description, or *draft*, has the parents, the message and the changed entries of the queried paths. The server overlays
its history with the drafts and runs the code that checks a push, so the move rule applied to `status` and to merges
with no change in the client. The same answer says what a push would be refused for. That exposed two more cases in
which `status` said "safe": a refused edit that a later commit hides, and a merge that discards an edit.

Merging 20,000 lockable text files that both sides changed, with three replicas on loopback, old and new alternately. The machine
had 32 cores and a load average near 90, so only the request counts are exact:

| Client | Requests for the files | Three runs |
|---|---|---|
| Before | One per file and one batch | 8.1, 3.3 and 3.6 s |
| After | 1 | 3.7, 2.8 and 3.1 s |

Latency was not measured. By arithmetic, the old client's 16 concurrent requests needed 1,250 round trips.

## Wrong guesses

- *A carry by the server's rule is a carry for the resolver.* A plain delete of a stale file is a valid carry of
  someone else's delete, although its author never saw the edit in between. The server now marks a carry of a repeated
  link that has no trailer as inferred, and the resolver treats it as the user's edit.
- *Equal content on both sides needs no decision.* Two moves of one file both delete it. The server's rebase of a submit,
  the client's rebase and `merge` each dropped the shared delete and kept the destination, which then landed as a new file.
- *An off-chain base is below every link.* Git gives a merge driver contents without commits, and the base of a revert can
  be an unpushed edit. The driver now decides only if every position that a content could have gives the same result.
- *Rescuing the conflicting path is enough.* The destination of a move stayed and landed as a fork. Taking every new file of
  the commit was considered, but `submit -m` commits unrelated work together. A changed file takes new files along only if one has
  its former content or its name, or if it became an Unreal redirector.
- *A retracted version simply loses.* The merge then also dropped the live edits below it, and with them the destination
  of a move. The seeded model test found this. A retracted side now counts as the live edit that it was based on.

## What the model test found later

Each of these lost an edit, forked a file or looped, and has a regression test.

| Steps | Wrong assumption | Rule now |
|---|---|---|
| Resend a move of a file that was moved again after the restore | A transplant needs only Git's merge | It uses the resolver, as a rebase does |
| Edit or move a file above a merge that kept the wrong version, then `merge` | A descendant's own change survives a correction unharmed | The edit is stale, and goes to a rescue |
| Merge another scope's delete over a restored file | Positions tell every discard | The server checks each result that is not the later side, in one more request |
| Rescue a version that a merge brought in | The first parent's version is a valid result | The branch is squashed, so the edit is not recorded as merged |
| Rescue an edit that Git had followed to a renamed path | Merges can be repaired after the edit is removed | They are repaired before that too |
| Choose a side for a file that another scope deleted in a commit with new files | One choice can cover a move | Each path is a choice, since a destination may be unrelated |
| Abort a merge with a modify/delete conflict | An abort keeps uncommitted edits | The advice rescues them first |

Adding `--autostash` to the advised `git merge` was rejected. It would protect a user's own abort, but the common case, an
uncommitted edit of the incoming file, would become a conflicted stash instead of a refusal.

## Lockable text in stock Git

`merge.default` would send every source file through our driver, which loses `-X ours` and the conflict labels. Instead `setup` defines
`lockable` as a macro for `merge=lfs` in `.git/info/attributes`, which reaches lockable files only. Git still resolves one-sided
changes and exact renames without asking a driver; `docs/artists.md` lists those cases.
