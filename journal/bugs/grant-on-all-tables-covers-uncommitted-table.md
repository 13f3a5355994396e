# `GRANT ON ALL TABLES` covered an uncommitted table

- **Found by:** an independent tester, which is a model.
- **How it showed:** The grantee read a table that another session committed after the `GRANT`.
- **Cause:** The statement took every table of the catalog, including the staging tables of open transactions.
- **Fix:** It omits staging tables.
- **Cost:** None.
- **Test:** `AccountIsolationTest.grantOnAllTablesOmitsAnUncommittedTable`.
