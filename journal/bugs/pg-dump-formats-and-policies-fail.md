# pg_dump failed in its archive formats, and changed the meaning of policies

- **Found by:** an independent tester, which is a model.
- **How it showed:** `pg_dump -Fc` and `--quote-all-identifiers` failed. A restored policy did not find the table of its subquery, or, after `RENAME owner TO author` and `ADD owner`, tested the wrong column.
- **Cause:** `pg_shseclabel` and the setting were missing. A policy was dumped as written.
- **Fix:** Both exist. A policy's text goes through the rewriter of views, and is checked to bind to the same condition. One that no longer binds is shown as `false AND (...)`, so that it admits no row after a restore.
- **Cost:** Reading `pg_policy` binds each policy at least twice.
- **Test:** `ClientCompatibilityTest.postgresRestoresTheMeaningOfDumpedDefinitions`.
