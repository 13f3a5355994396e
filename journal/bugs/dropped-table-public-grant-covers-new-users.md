# A dropped table's grant to `public` covered every later user

- **Found by:** an independent tester, which is a model.
- **How it showed:** A user that was created after `REVOKE ALL ... FROM public` read a dropped table at a saved cut.
- **Cause:** That of [dropped-table-grant-irrevocable](dropped-table-grant-irrevocable.md).
- **Fix:** The same.
- **Cost:** The same.
- **Test:** `AccountIsolationTest.grantOnADroppedTableIsListedAndRevoked`, with `all`.
