# A session that had lost its temporary table emptied the permanent one

- **Found by:** an independent tester, which is a model.
- **How it showed:** After its gateway was paused for 650 s, `DELETE FROM orders` removed the rows of `public.orders`.
- **Cause:** Another gateway drops the temporary schemas of one that is absent for 10 minutes, and the search path skipped a temporary schema that did not exist.
- **Fix:** A session records that its temporary schema is committed. If the latest catalog then lacks it, the session ends with `57P01` before it resolves a name.
  A commit [does not recreate the schema](table-of-dropped-schema-lands-in-public.md), and a failed drop is retried only while the gateway is still absent.
- **Cost:** One map lookup for each statement of a session with temporary relations.
- **Test:** `AccessControlTest.endsASessionThatHasLostItsTemporaryTables`.
