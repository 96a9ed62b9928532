# Remedies are values

**The problem.** About 180 places in the client joined a label and a quoted command into one string. Five others then edited that text:
a regular expression added `--take` to the server's advice, `submit` swapped a suffix, and `status` cut paths off commands to group them.
A graphical tool could not offer a command without parsing the message.

| Option | Result |
|---|---|
| Parse each message once, on output. Not built | No call site changes. But a message has other users' text, such as the reason for a forced release, so a line `Reason:  git push --force` would become a button |
| Facts first, then all remedies. Not built | A refusal of several files has each file's remedies under it, and some facts explain the remedy above them |
| **A message is a list of parts, each a fact or a remedy** | Keeps every message's order. `api.Refusal` has the complete text, which Git and Git LFS need, and `Remedies` beside it |

`advice.Script` is a list of argument lists. It has one text form, in POSIX syntax. `shell` still translates that text for Windows, because the
server does the same for stock Git; a property test shows that the translation keeps every argument.

**What failed.** The parts are `any`, so that a string needs no wrapper. That cost two bugs that the compiler could not see: a forwarded
`[]any` was printed on one line, which an end-to-end test found, and a list wrapped in a message was never empty, which review found.

**A refused push** has only text in Git's protocol. With the header `Causal-Remedies`, the server ends it with one line of JSON, even for no remedies, so
a line with a user's text is never the last. The existing header of `git causal` could not serve: its earlier releases would print that line.

**Not converted.** The advice about diverged pushes, replays, tags and `--mirror`, and the reports of a retract.

## `git causal --help`

Git turns it into `git help causal`, which runs `man git-causal` and never the program.

| Option | Works |
|---|---|
| A page in `man/man1` beside the program | With a release archive on `PATH`, and `man` installed. `scripts/release.sh` makes it from the help text |
| `man.viewer` in the clone, set by setup | After `go install` too, and without `man`. The viewer passes other pages to `man`. A user's own viewer is kept |
| Setup writes a page outside the clone. Not built | It would change directories that the user has not named |

Git for Windows opens HTML pages from its own directory, so only `-h` works there. That was not tested.
