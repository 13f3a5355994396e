# A table of a dropped schema was committed to public

- **Found by:** an independent tester, which is a model.
- **How it showed:** `BEGIN; CREATE TABLE hr.salaries ...`, a concurrent `DROP SCHEMA hr`, and `COMMIT` left `public."hr.salaries"`, with the default grants of `public`.
- **Cause:** The commit replays a statement with stored names, in which the schema is only a prefix.
- **Fix:** Each step records the schemas of the relations that it edits (`Placements`). A replay that finds another schema, also a new one of the same name, fails with `40001`.
- **Cost:** None known.
- **Test:** `AccessControlTest.commitsNoRelationToAnotherSchema`.
