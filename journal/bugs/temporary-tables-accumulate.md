# The temporary tables of ended sessions accumulated

- **Found by:** an independent tester, which is a model.
- **How it showed:** With 8 clients that each created one temporary table and disconnected, 666 tables of 810 ended sessions remained after a minute.
- **Cause:** The cleaner dropped one schema in each commit, and took turns with every session at the catalog's lock.
- **Fix:** One commit drops up to 64.
- **Cost:** None seen.
- **Test:** `TemporarySchemaCleanerTest.dropsManySchemasInOneStatement`, and `RemovedRowTest.temporaryTablesOfManySessionsAreDropped`, which does not measure the rate.
