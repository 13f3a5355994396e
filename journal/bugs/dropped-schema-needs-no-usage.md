# A table of a dropped schema needed no USAGE

- **Found by:** an independent tester, which is a model.
- **How it showed:** A role with `READ` on a table but no `USAGE` on its schema read it at an old cut after `DROP SCHEMA CASCADE`.
- **Cause:** The table's name was split with the latest catalog, where an unknown prefix means `public`.
- **Fix:** The schema of a dropped relation comes from the cut's catalog, and is checked by its ID against the latest grants. A new schema of that name gives no access.
- **Cost:** None.
- **Test:** `AccessControlTest.requiresUsageOfADroppedSchemaAtAnOldCut`.
