# Submit and rescue skipped a named ignored file

**Found by** a model tester of the working copy.

**Symptom.** `submit -m` exited 0 without a file that it was given. With an ignored file at a path that it must write, `lock --sync`
advised `rescue`, which answered "Nothing to rescue".

**Cause.** Both commands filtered the output of `git status`, which omits ignored files.

**Fix.** `submit` refuses such a path, as `git add` does, and prints the command that adds it. `rescue` saves a named ignored file if the
branch's tip or a chain's head has its path. It uploads no other ignored file, since a shell's glob can name a private one.

**Cost.** One more Git process if a new file is named. A shell's glob that matches an ignored file stops a submit.

**Tests.** `TestSubmitRefusesANamedIgnoredFile`, `TestRescueSavesAnIgnoredFileThatBlocksASync`.
