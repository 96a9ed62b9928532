# Names that Windows or Linux cannot check out reached `main`

**Found by** model testers of the chain rule and of the API: `aux.c` came with an unrelated history, or with a fast-forward to a commit that its
branch had corrected, and a name of 86 Chinese characters stopped every Linux clone.

**Cause.** A name counted as old if any parent had it, although that parent was never checked or was excused by a later commit. The length was
limited only in UTF-16 code units.

**Fix.** The step that spans an update refuses such a name unless some branch has it now. Rescue branches do not count. The proposed fix
asked only the trunk, which would have kept an imported branch from landing. A name has at most 255 bytes.

**Cost.** A lookup on every branch for each such name, for up to 20 names. An old name that no branch has any more cannot be merged back.

**Tests.** Three scenarios at the end of `protection.txtar`, `TestNameFromAnUnrelatedHistoryMustSuitWindows` and `TestNamesThatWindowsRejectsOrAliasesAreFound`.
