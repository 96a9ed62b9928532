# libgit2 cannot open a sparse clone (open)

**Found by** a model tester of connectors. libgit2 refuses the index extension `sdir`.

Both attempts, with libgit2 1.9.7 and Git 2.39.5, replace that refusal by a loss:

| Attempt | Result |
|---|---|
| A full index | The clone opens. Each omitted file is listed as deleted, and `add_all` stages its deletion |
| A full index, with assume-unchanged on the omitted files | Status and `add_all` are right. But the bit outlives `git sparse-checkout add`, and `git status` then hides an edit of that file |

Only the index hook could clear the bit, and a clone with its own hooks has none. So the sparse index stays.

**Test.** `TestKnownIssueLibgit2CannotOpenASparseClone`.
