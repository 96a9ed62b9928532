# A submit published a carry that was declined, or that `status` called withheld

**Found by** two model testers.

**Symptom.** A user took a map with `--with-related`, edited only a related file, unlocked the map, and locked that file with `--without-related`. The submit published the map.
Separately, `status` said that a carried texture stays unpublished, and a submit published it because an editor had rewritten its `.meta`.

**Cause.** The dependencies of all carry records were added up, so a later answer removed none. `status` had its own test for an edit, without the sidecars.

**Fix.** An explicit `--without-related` removes the earlier dependencies of the requested files, also from the stored record. `unlock` names a carry that it keeps.
`status` and `submit` share the selection of changes, and the list of files whose change counts as an edit of a carry.

**Rejected.** Letting `causal.related` replace an earlier answer: a default is no later choice.

**Cost.** `status` reads the carries once more.

**Tests.** `TestLaterChoiceWithoutRelatedFilesReplacesTheEarlierOne`, `TestStatusPredictsThatAnEditOfASidecarPublishesTheCarry`.
