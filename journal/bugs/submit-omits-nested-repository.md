# `submit` reported success and left out a directory with its own `.git`

**Found by** a model tester of studio workflows.

**Symptom.** A map landed without the plugin that was named beside it, which the user had cloned into `Plugins`.

**Cause.** Git lists a nested repository as one directory, and the commit skipped it without a word.

**Fix.** `submit` refuses if that directory or a path in it is named, and otherwise says that it leaves it out. Both name the two cures.

**Rejected.** Refusing every submit: a tool that is cloned into the working copy on purpose would block them all.

**Test.** `TestSubmitRefusesANamedNestedRepositoryAndReportsAnUnnamedOne`.
