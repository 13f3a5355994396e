# A composite panel that was refreshed rarely transferred all its groups

- **Found by:** a model, while it examined a failure of `RetailPanelsTest` on an overloaded machine.
- **How it showed:** After 40 idle seconds, the refreshes of that test received all groups of their views, up to about 4,000, and 53 mirrors were built again. After 24 s none was.
- **Cause:** An idle view is packed after 20 s, stepped after 30 s, and then packed again. The packed state kept its mirror's cursor only if no group had changed since the last read.
- **Fix:** It also keeps the keys of the changed groups and the states of the removed ones (`UnreadChanges`), unless they are more than half as many as its groups. The test then passed after 40 idle seconds.
- **Cost:** Those keys and states are not bit-packed. They count towards the view's size.
- **Test:** `StatePackerTest.packedViewSendsOnlyTheChangesOfAnIdleStep` and `DirectKeysTest.copiesKeepTheChangesThatNoReaderHasSeen`.
- **Not this bug:** In the failure itself only adjacent panels were affected, as they are when a worker is paused for 1.5 s. Its views then move to their standbys, whose first reply has all groups.
