# The rules did not shrink the client

Seven rules replaced the guesses from equal content, reflogs and commit subjects. The expectation was that the client and `chain` would lose 5,000 lines.

| Lines of source, without tests | Client | `chain` | Together |
|---|---|---|---|
| `eb6fd39c` | 37,057 | 13,973 | 51,030 |
| With the first six rules | 33,307 | 14,699 | 48,006 |
| With complete carries, the point fixes and most of the testers' fixes | 36,226 | 14,996 | 51,222 |
| `d6a1da86`, before the search for dead and duplicated code | 46,732 | 15,061 | 61,793 |
| `b4eccdab`, after it and other work | 46,985 | 14,967 | 61,952 |
| Targets, both missed | 30,000 | | 46,030 |

**The wrong guess** was to count only the files that disappear. Each rule also needs a record, a check and a question with its cure: the check on every plan, the
graph of an asset's moves, the record of pushes. Complete carries need a parser per format, which replaced only a search for names. Windows and content conversion were new work.

**What could still go.** These decide by something other than a record or ancestry, or have no need left after the rules:

| Code | Why it stayed |
|---|---|
| `snapshot/unmaterialized.go` and its helpers | It guards saves over placeholders, which no rule covers. `movedplaceholder.go` stores the id of HEAD as an edit's id, and needs a field of its own |
| `guard/interruptedcheckout.go` | It asks about every unstaged delete. Nothing records that stock Git was interrupted |
| `server/push/unauthorized.go` | It recognizes the rebased commits of a revoked token by author, time and subject. It only ever refuses |
| `chain/pushcheck/importlanded.go` | An import has no records, so it finds squashes by content |
| The refusal of filter settings in `checkout/obstruction.go` | It may be unreachable since `download` overrides the filter; not checked |

**One loss of protection.** After a failed stock switch, `submit -m` used to recognize files with another commit's version, and asked. It now commits such text, as Git does.
Another user's unlanded asset is still refused by the server.

## Dead and duplicated code is not the cause

Removing it saved 185 lines of the client and 7 of `chain`. Another 87 lines only moved, from `chain/sets` to `internal/sets`. Other commits added 438 lines to the client meanwhile.
The count is `git ls-files 'internal/cli/user/*.go' | grep -v _test.go | xargs cat | wc -l`.

| Search | Result |
|---|---|
| `deadcode -test` | Nothing |
| `deadcode` | Only test support, and the public `api.JoinPassword` |
| Unread fields, and parameters that are unused or constant | A few, removed |
| A detector of duplicated text, without tests | 448 pairs. Without imports and declarations 71, mostly constructors and command definitions. The 2 identical pairs stay, because a shared function would be no shorter |
| Loops that build a set or map a slice | Replaced by `sets` and `sliceutil` |
| One job done both by a Git process and in process | `check-attr` for the LFS filter and `diff-tree -c` in setup now use the in-process code |

**The wrong guess** was that the client had kept many Git processes beside their in-process replacements. The remaining pairs differ in behavior:

| Second implementation | Why it stays |
|---|---|
| `for-each-ref` in the remote helper | The helper opens no repository |
| Refs through Git | Only Git reads reftable |
| `git fetch` and `git push` beside the direct transfers | Hooks, shallow clones and `fsck` settings need them |
| `git log` in `ListCommittedFiles` | It takes `--all --reflog` |
| `history.DiffWithParent` and `DiffWithFirstParent` | They differ at a shallow boundary |

The `check-merge` hook, the older reflog subject and carry records, and the merge driver's call without a base stay too, because clones that earlier releases set up must keep working.

## Where the client's lines are

At `b4eccdab`. Reaching 30,000 lines means removing 17,000, which is more than the two largest rows together. That takes dropping features.

| Feature | Lines | Largest packages |
|---|---|---|
| Reading and writing the working tree | 9,368 | `snapshot` 3,372, `checkout` 3,161, `gitindex` 1,054 |
| Locks, status and logs | 7,263 | `locking` 1,855, `filestate` 1,384, `lockledger` 947 |
| The repository, in process | 5,673 | `gitrepo` 3,475, `history` 883, `localstate` 709 |
| Merge, rescue, abort and retract | 4,283 | `rewrite` 1,098, `command/rescue` 1,063, `merging` 643 |
| Submit and push | 4,262 | `command/submit` 1,009, `submission` 1,008, `guard` 971 |
| Credentials, replicas and Git transfers | 3,733 | `remote` 2,284, `gittransfer` 996, `connection` 304 |
| Carries | 2,800 | `reference` 1,425, `carry` 731, `privatebranch` 426 |
| LFS content | 2,006 | `lfsfiles` 639, `lfscache` 591, `lfsstore` 390 |
| Resending lost work | 1,919 | `lostwork` 888, `command/resend` 785, `plan/resend` 246 |
| The page | 1,764 | `command/ui` 1,764 |
| Restoring a version | 1,699 | `restoreplan` 1,042, `plan/restore` 355, `command/restore` 302 |
| Running a command, and its output | 1,313 | `output` 414, `invocation` 229, `workspace` 199 |
| Clone and setup | 902 | `clonesetup` 570, `command/clone` 257, `command/setup` 75 |

In `chain`, `pushcheck` has 5,500 lines, `plans` 2,898 and the root package 1,561.
