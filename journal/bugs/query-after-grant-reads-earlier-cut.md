# A query missed the account change before it in its message

- **Found by:** an independent tester, which is a model.
- **How it showed:** After a statement that changed nothing, `REVOKE ...; SELECT ... FROM sonmar.grants` still showed the grant.
- **Cause:** The first statement left its cut for the next query, and an account or source change did not release it.
- **Fix:** Those changes release it, as all others do.
- **Cost:** None.
- **Test:** `AccountIsolationTest.querySeesTheAccountChangeThatPrecedesItInItsMessage`.
