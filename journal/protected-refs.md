# Protected refs and new names

## Problem

A writer could delete `main`, a release and its tag in one push, or do so by accident with `git push --mirror`, and the
audit log had no entry. Trunks and tags only needed a role check. `--mirror` and `--prune` are harder, because the protocol
sends plain deletions and forced updates with no flag.

| Option | Verdict |
|---|---|
| Audit only | Recoverable, but one command still removes thousands of branches. Rejected |
| Only a branch's last pusher may delete or force it | Breaks shared branches and cleanup by leads. Rejected |
| Limit the number of deletions in a push | Refuses a user's own cleanup and rebased stacks, or misses small mirrors. Rejected |
| Refuse `refs/remotes/`, and count only refs with other users' unlanded commits | Chosen |

A mirror push from an ordinary clone always has remote-tracking refs. One from a stale bare mirror has none, and shows as
several foreign refs. If it affects exactly one, it is the same request as `git push origin :branch`, so it is accepted,
audited and recoverable. The rule costs one user name in each ref's record.

## Names that Windows cannot check out

Checking every commit would force an artist to rewrite history after a refusal, so a name counts only if the pushed tip
still has it. Checking only the tip would refuse the merge of an imported branch, so a name also has to be introduced by a
new commit. A move is recognized by the deletion of the same offending name in that commit.

Names that are not UTF-8 were refused at first. That broke the documented locking of such files and is not one of Windows'
naming rules, so it was dropped.

## Attributes

The parser already agreed with `git check-attr` on 300 seeds. The fault was above it: a file with the macro `binary`
counted as unmergeable even after a later rule had set `merge`. No comparison of states can see that, so a second seeded
test compares the verdict with the conflicts of real merges.
