# `ROLLBACK TO` released no write memory

- **Found by:** a tester, which is a model, at cdba4a43.
- **How it showed:** A small transaction failed with `54000`, and an empty one blocked other sessions' loads.
- **Cause:** The rollback dropped the writes and the index of buffered rows, but released nothing, and the next statement reserved the index again.
- **Fix:** Each savepoint and each indexed write has a reservation of its own. The index keeps versions, and a rollback removes only the newer ones. A transaction that fits in the shared pool again stops being the large request.
- **Cost:** None.
- **Test:** `BufferedDependencyTest.rollbackToASavepointReleasesTheMemoryOfRowsAndOfTheirIndex`.
