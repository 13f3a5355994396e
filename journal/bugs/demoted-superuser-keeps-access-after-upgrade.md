# No upgrade step said that a demoted superuser keeps its tables

- **Found by:** an independent tester, which is a model, by running statements on releases 0.3.0 and 0.4.0.
- **How it showed:** After `ALTER USER ... NOSUPERUSER` and `REVOKE ALL`, the user still read and dropped the tables that it had created, and `DROP USER` failed. `READ` and `WRITE` also allowed `DELETE` on a table without a key.
- **Cause:** Release 0.4.0 added owners and erasure. Both behave as in PostgreSQL, but its upgrade steps did not name the effect on existing scripts and grants.
- **Fix:** The steps of 0.4.0 in the changelog have both.
- **Cost:** None.
- **Test:** None, since no behavior has changed.
