# A chosen squash was refused as unchosen if `submit -m` concluded it

**Found by** a model tester of studio workflows.

**Symptom.** After a text conflict in `merge --squash`, `submit -m` refused the branch's assets, and its first advice landed the code without them.

**Cause.** The trailer that records the choice is in the prepared message, which `-m` replaced.

**Fix.** `submit -m` appends the prepared trailers. A stock `git commit -m` still drops them, and that squash then needs `--land`, like a stock one.

**Test.** `TestSquashThatIsConcludedWithTheUsersMessageStaysChosen`.
