# Advice for the user's shell

Advice had POSIX quotes and `&&`. cmd.exe splits `git causal lock 'Old Town.umap'` into two names, which were locked as new files with exit code 0.
Windows PowerShell 5.1 has no `&&`. Two commands used `$(...)`.

Messages are still built as POSIX text. `shell.RenderAdvice` parses each command and quotes it again, at the client's printer and where the server writes to Git or Git LFS.
The server tells Windows by the `User-Agent`. It leaves the Git processes of `git-causal` alone, so no text is translated twice. JSON stays POSIX.

| Option | Outcome |
|---|---|
| Detect the shell | Rejected. The server cannot know it, and the client's parent is Git, not the shell. A wrong guess locks wrong names again |
| One syntax for all | Double quotes serve for most names, but not with `$`, `%`, `!` or a backtick, and nothing joins commands in all three shells |
| One command per line | Rejected. Pasted lines go on after a failure, and some advice starts with a guard such as `merge-base --is-ancestor` |
| One line if all three shells read it alike, else one labeled line per syntax | Chosen. `GIT_CAUSAL_SHELL` selects one |

cmd.exe has no command substitution. The client now creates the follow-up commit itself and prints its id, and the advice about a wrong upstream unsets it.

The rendering for cmd.exe is checked against `cmdmodel`, which was written from knowledge of its rules and not compared with the real program. Those for Bash and PowerShell ran in
Bash and in PowerShell 7.6 on Linux; that test skips where `pwsh` is absent.

Remaining: Windows PowerShell 5.1 drops double quotes inside an argument, which only a commit message can have. A message of several lines is not translated. The web pages and `causald` print POSIX commands.

| Row | Tests |
|---|---|
| N17 | `TestAdviceLocksTheNamedFileInCmd`, `TestRefusedLockOfGitLFSForWindowsHasAdviceForCmd`, `TestJSONHasPOSIXCommandsInEveryShell`, package `shell` |
