# `resend` deleted a moved asset whose lost edit the clone lacked

**Found by** a model tester of restores.

**Symptom.** After an edit and a move were lost, a clone without that LFS object sent a commit in which the asset had neither path.

**Cause.** An absent version was replaced by the parent's version of its path, and a move's destination has none.

**Fix.** It is replaced by the parent's version of the move's source. The first attempt detected the commit's moves once per file, which is quadratic in a large move.

**Regression.** The same function omits retracted edits, so a retracted move kept its source and got its destination too. A second tester found that. Only lost versions follow a move now.

**Tests.** `TestResendKeepsTheEarlierVersionOfAMovedAssetWhoseEditIsAbsent`, `TestResendOmitsBothEndsOfARetractedMove`.
