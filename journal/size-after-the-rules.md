# The rules did not shrink the client

Seven rules replaced the guesses from equal content, reflogs and commit subjects. The expectation was that the client and `chain` would lose 5,000 lines.

| Lines of source, without tests | Client | `chain` | Together |
|---|---|---|---|
| `eb6fd39c` | 37,057 | 13,973 | 51,030 |
| With the first six rules | 33,307 | 14,699 | 48,006 |
| With complete carries, the point fixes and most of the testers' fixes | 36,226 | 14,996 | 51,222 |

**The wrong guess** was to count only the files that disappear. Each rule also needs a record, a check and a question with its cure: the check on every plan, the
graph of an asset's moves, the record of pushes. Complete carries need a parser per format, which replaced only a search for names. Windows and content conversion were new work.

**What could still go.** These decide by something other than a record or ancestry, or have no need left after the rules:

| Code | Why it stayed |
|---|---|
| `workcopy/unseen.go` and its helpers | It guards saves over placeholders, which no rule covers. `movedplaceholder.go` stores the id of HEAD as an edit's id, and needs a field of its own |
| `artist/interruptedcheckout.go` | It asks about every unstaged delete. Nothing records that stock Git was interrupted |
| `repo/submitunauthorized.go` | It recognizes the rebased commits of a revoked token by author, time and subject. It only ever refuses |
| `chain/importlanded.go` | An import has no records, so it finds squashes by content |
| The refusal of filter settings in `artist/placeholder.go` | It may be unreachable since `download` overrides the filter; not checked |

**One loss of protection.** After a failed stock switch, `submit -m` used to recognize files with another commit's version, and asked. It now commits such text, as Git does.
Another user's unlanded asset is still refused by the server.
