# A dropped table's grant could be neither seen nor revoked

- **Found by:** an independent tester, which is a model.
- **How it showed:** After a table was dropped or rebuilt, its readers still read it at a saved cut after every `REVOKE`, while `sonmar.grants` was empty.
- **Cause:** Grants are stored by table ID, and `REVOKE` and `sonmar.grants` knew only the IDs of existing tables.
- **Fix:** `DroppedTables` finds the names that retained and saved cuts have for such IDs. `sonmar.grants` lists them, and `REVOKE` covers them by name or as all tables.
  This needs no stored name, so it also reaches the grants that earlier versions left. Removing the grants with the table was rejected: a saved cut is
  promised to stay readable after `DROP TABLE`. A grant whose table no cut has any more stays in the account, without effect, since IDs are never reused.
- **Cost:** Once a granted table has been dropped, `REVOKE` and `sonmar.grants` read the catalog's history.
- **Test:** `AccountIsolationTest.grantOnADroppedTableIsListedAndRevoked`.
