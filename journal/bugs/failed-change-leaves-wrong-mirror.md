# A failure while a mirror took changes left it without some groups

- **Found by:** an independent tester, which is a model, by reading the code. It was reproduced only in a unit test.
- **How it showed:** After an exception between the removal and the addition of the changed groups, such as an `OutOfMemoryError`, a later version lacked them.
- **Cause:** `ViewMirror.applyChanges` changes its rows in place, and the next change reused the number of the failed version.
- **Fix:** A mirror whose change has failed expires all its versions and offers no cursor, so the view sends all groups to a new one.
- **Cost:** None.
- **Test:** `ViewMirrorsTest.failedChangeLeavesNoWrongVersion`.
