# One list of checks for every push

## The problem

A provisional push had its own list, which lacked three checks. A replay had blanket exemptions. Five reported bugs came from that.

## The decision

`push.Attempt.Check` is the only list, and `checks.go` has a table of each exemption with its reason. One table test runs each check against a push, a submit, a staged submit,
a provisional push, a provisional submit and a replay.

| Question | Option | Why not, or why |
|---|---|---|
| A replay has another user's diverged commit | Accept it, and keep the mark on the accepted commit | Every later push would have to search the commits that its branch gains, not only the new ones |
| | Copy the other commits | A new branch has no tip to copy them onto, and its owner may need the commit |
| | Diverge (chosen) | The same push one second later is refused, with the same cure |
| Consent | `-o land` | Released clients add it by themselves for a chosen asset edit, so the server cannot tell what was chosen |
| | `-o land=COMMIT` (chosen) | It names the commit. The refusal lists all marked commits, and prints the option |
| A rebased copy | The client records its copies | Stock `git rebase` records nothing |
| | Equal content | A rebase that merges lines changes it |
| | Author, author time, subject and one common path (chosen) | It is a guess, and its refusal has a way through. A cherry-pick of another author's commit is marked by id only. If a branch has a commit of that identity too, only a change that the diverged commit alone makes shows a copy |
| A diverged merge | Exempt, as before | A denied merge of two accepted branches has no other marked commit |
| | Marked, unless it has no change of its own and the branch has its other parents (chosen) | |

## Cost

A push with new commits has one more key in its read set, which only a diverged or copied replay rewrites. Once a repository has had one, each new commit costs one more point read. A commit with a marked identity also searches the branches back to its author time, up to 50,000 commits.
The new records are keys that an earlier release never reads, and the journal's new field is optional, so no format version changes.

## What remains

A marked commit is accepted once any branch has it: a rescue branch, or a branch of its own pusher. Another user's push of it to `main` is then not refused. A copy with another subject or author is not recognized.
