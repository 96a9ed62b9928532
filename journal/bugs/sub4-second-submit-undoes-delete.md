# SUB4: a second submit brought a deleted asset back

**Found by** two model testers, of the chain rule and of recorded histories.

**Symptom.** After a rebased submit and no pull, a submitted cherry-pick of an asset that had since been deleted was accepted
without its lock.

**Cause.** The check for a rebased carry needs the accepted commit that the author built on, and gave up at the original of a
copy, which is never accepted.

**Fix.** `findRebaseSource` answers per file: the copy of the last copied commit that changed it, or else the ancestor of all
submitted commits. The ancestor alone would take a holder's return to her own earlier version for a carry.

**Cost.** A walk of the copied commits, only for a file whose head repeats an earlier version.

**Test.** `TestSecondSubmitWithoutAPullCannotBringBackADeletedAsset`.
