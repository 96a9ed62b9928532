# Groups, rules, statuses and the push log

Any writer could push to a release or lock any path, and nothing recorded who made an ordinary push. The constraints: a revocation
stops writes at commit, 1,000 rules add under 1 ms to a grant, and the log adds no conflict at 500 submits a second.

## What is in the read set

Every write already requires the caller's account and the repository's settings. The design puts everything behind those two.

| Option | Cost | |
|---|---|---|
| A group's record lists its members | One key per group in every command, and each membership change conflicts with all members' writes | Not built |
| The account has its groups and a copy of their roles | A change of a group's role rewrites each member | Chosen: that change is rare |
| All rules in the settings | Each added rule sends all the others through the log again | Not built |
| One record per rule, and each change rewrites the settings | One scan and compilation per replica after a change | Chosen |

A required status adds its commit's record and its authors' accounts. `TestEveryWriteObeysItsRuleAtCommit` commits a rule, and then
a revocation, between the evaluation and the command of 28 kinds of write.

## Time

Measured on 32 shared cores with a load average of 87 to 140, so the times are high and noisy. Three alternating runs each.

| `BenchmarkGrant`, a grant and its release | Load about 100 | Load about 140, first matcher | Allocations |
|---|---|---|---|
| No rules | 82, 92, 83 µs | 346, 218, 135 µs | 167 |
| 1,000 mixed path rules | 107, 134, 125 µs | 615, 402, 446 µs | 173 |

Without rules, the check alone took 0.29 to 0.38 µs and one allocation. A submit in a batch of 32 has about 1,245 allocations without rules and 1,285 with 1,000;
its times were within the noise.

| `BenchmarkDecide`, 1,000 rules | First matcher | Final |
|---|---|---|
| One directory each | 1.9 to 2.5 µs | 1.6 to 2.0 µs |
| `*.ext`, which no index covers | 36 to 48 µs | 28 to 42 µs |
| All match the path | 0.69 to 0.70 ms | 0.64 to 0.73 ms |
| All share their literals with the path, and none matches | 1.5 to 1.6 ms | 0.60 to 0.68 ms |

The first matcher tried the path and then each of its directories, which missed the target in the last row. Appending `**` to the pattern does that in one pass.
The same change searches for all of a pattern's literals instead of the longest; the two were not measured apart.
The matcher is that of `.gitattributes`, whose time is bounded, and a test compares it with `git check-ignore`.

## A path rule compares tips

The chain's plan lists only unmergeable files, and treats an accepted commit as checked. A rule built on it would miss text, and a commit
that was first pushed to an unprotected branch. The difference between the old and the new tip has neither gap, and needs no case for moves, carries or merges.

It has two of its own. With `refs/heads/*`, a user outside the rule could not merge the trunk into their branch. So a file that equals its merge base with
the trunk both before and after is exempt, but only from the rules that also match that trunk; otherwise a merge from `main` would change a protected release.
And an edit with its revert leaves the tip equal but moves the head, so new links are checked too.

The final command of a large submit merges other users' submits into the staged tip. That merge is not checked, or the submitter would be refused for their files.

## Choices without a measurement

- Admins are not exempt. They can edit the rules, and that is audited.
- `*` in a ref pattern matches `/`, as in a refspec. Otherwise `release/*` would leave `release/1/hotfix` open.
- A status can precede its commit, since the id determines the content.
- The log has one record per ref, appended under the command's sequence number like the audit log. A counter would make all pushes conflict,
  and one record per push would be unbounded for an import. A webhook sender needs only `pushlog.ReadPage` and a replicated cursor.
- `submit --wait` repeats the push and not the command. A new run would make a new merge or copy, which has no status. It releases locks after the push, since files change during a wait.
