# A rule protected less than the admin typed

**Found by** a model tester of access (access 8 and 16).

**Symptom.** With exit 0: a second `--ref` replaced the first, `--status-from ''` counted every writer, a list with commas was one name, and `Crate\[1\].txt` matched nothing.
The API ignored `required_status` and `read_only`.

**Cause.** Only `--path` was checked for repetition, a backslash is a separator, and `encoding/json` ignores unknown fields.

**Fix.** Each is refused. `Maps\*` stays a Windows path, since no name there has an asterisk.

**Tests.** `TestARuleThatWouldProtectLessThanItSaysIsRefused`, `TestAMisspelledFieldOfARuleOrATokenIsRefused`, `TestRulesHoldForStockClientsAndSurviveARestore`.
