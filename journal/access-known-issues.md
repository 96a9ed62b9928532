# Approvals, the limit on statuses, and deleted names

## Whose approval counts

`--exclude-pusher` knew only the first pusher of the approved commit. A child, a merge or an amend by a second user let a lead approve their own work.

| Option | |
|---|---|
| Git's author field | Not built: the pusher chooses it |
| The first pusher of each blob | Not built: one more record per file and push, and one changed byte defeats it |
| The pushers of all commits that the ref gains | Chosen. The records exist, and it covers children and merges |
| The authors of the links between a file's old and new version | Chosen too. It covers an amend or a carry of an asset |

An amend of text has no record, so the manual says that the option does not cover it. The walk and the diff run only if a rule with the option matches the ref.
The cost of the rule: a merge of `main` into a release excludes every lead who has pushed one of its commits.

## Statuses

One record had all statuses of a commit, so its limit was shared. A higher or a per-author limit in that record would send every author's statuses through the log at each change.
Each author now has a record and a limit. An index per commit has the authors and a counter, and is the only one of them in a push's read set.

## Deleted names

The markers `BranchDeletion`, `RefDirectory` and `ScopeOverride` outlive their refs, and were in the resident table of epochs. A quota would end with a CI account that can never
create a branch again. Only pushes and replays read them, so they now stay on disk. Residency is decided by the key and not by a new table, which would have needed a migration that keeps each marker's version.
