# An independent check of the access rules and the pages

Method: the promises of docs/access.md and docs/web.md were listed, the code was read for its assumptions, and both were tried on
`causald dev` with stock Git, Git LFS, `git causal` and HTTP. Each fix has a regression test.

## Finds

| Find | Seen | Cause | Fix |
|---|---|---|---|
| A writer creates a protected branch with any content, by first creating a scope whose trunk has it | In the code | A new branch was compared only with its own scope's trunk, which any writer can create | It is also compared with `main`, and exempt only from the rules that match its trunk |
| `git merge -s ours main` discards a protected change on a branch under `refs/heads/*`. It is reverted when a lead lands the branch | On the cluster | The old and the new tip are equal in that file | A file that newly differs from the merge base is a change, for the rules that match both refs |
| A lead approves their own commit, and anyone else lands it | In the code | `--exclude-pusher` knew only the last pusher | It also excludes the commit's recorded first pusher |
| `git causal rescue` is refused for the file that a `refs/heads/*` rule denies, so the clone's other work cannot be submitted | On the cluster | The rescue branch matches the rule | Creating one's own rescue branch is exempt, and no branch takes an exemption from it |
| The advice for a missing status is refused by the same rule | On the cluster | It always named `refs/heads/review/ID` | It names the first ref that the rules allow, which can be `refs/review/ID` |
| A cut-off office refuses an approved submit whose branch has moved | In the code | The status was required on the server's merge, which the user never has | The journal records the submitted commit |
| The pages `chain` and `retract` answer 500 before the first push | On the cluster | The default scope was assumed to exist | 404 |
| A rule for `Maps/[É]*` is accepted, and does not match the names that it appears to | In a unit test | Brackets match one byte, as in Git | Such a pattern is refused |

The tests of the first six fail on the code before the fixes.

Rejected for the sixth: taking the second parent of the journaled merge, as `FindMergedSubmit` does. A client can submit its own merge
with those parents and any tree, and would reuse the status. Rejected for the third: recording `CommitPusher` for refs that are no branches.
The checks of diverged commits read that record on an unaccepted commit as a divergence.

docs/known-issues.md has the two that remain: an approval of a commit that another user has amended, and a full list of statuses.

## What held

- Rules: another letter case in a lock and in a ref, a change of mode, a symlink, a directory replaced by a file, a directory's sidecar, `refs/for/`,
  an atomic push (no ref moved), and a merge of `main` into a branch. Names that Windows would resolve to a protected path (`Maps.`, `CONTEN~1`, backslashes)
  are refused as invalid. A writer cannot make a protected file mergeable.
- The manual's `causald` commands ran as printed, with `--dev`, except that the user `dave` has to exist.
- Users, groups and repositories are never deleted, so no new one inherits a name (read, not run).
- The push log: three users submitted 83 times while each replica was paused in turn for 4 seconds. All replicas returned the same 91 entries,
  each `before` was the previous `after`, and the last ones equalled `git ls-remote`.
- Pages: 12 routes gave 404 to a user without a role, and nothing of another repository. A push of a pointer to another repository's LFS object is refused.
  Cross-site, same-site and `Origin: null` posts got 403. A reader was offered no action.
- Markup in a branch name and a message stayed text. SVG and HTML were attachments. Previews of a 60,000 × 60,000 header, a truncated file, HTML named `.png`
  and a TIFF with huge tiles were refused, and 1 × 16,000,000 pixels took 1.3 s. Directories of 100, 101 and 200 files paged exactly.

Left to the existing tests: restores, carries, retracts, tags, an edit with its revert, and the pages in a browser.
