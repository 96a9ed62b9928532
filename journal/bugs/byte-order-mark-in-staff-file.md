# `user resume` refused the first name of a staff file with a byte order mark

**Found by** a tester of the operator's procedures. `xargs causald user resume < current-staff.txt` reported that the first user does not exist.

**Cause.** The command removed white space around a name, and U+FEFF is none.

**Fix.** It also removes a leading byte order mark.

**Test.** `test/e2e/restore_tokens_test.go` passes such a name.
