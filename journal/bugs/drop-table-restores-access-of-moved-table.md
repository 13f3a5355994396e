# `DROP TABLE` gave back the access that a move to another schema had ended

- **Found by:** an independent tester, which is a model.
- **How it showed:** A table was moved to a schema that a user could not use, and then dropped. The user again read it at a cut from before the move.
- **Cause:** A dropped table needed `USAGE` on its schema at the cut. Nothing kept its last one.
- **Fix:** `SET SCHEMA` records the schema in the table's `RelationAccess`, which then outlasts the table while a grant does. Recording it at the drop was rejected, because a `DROP` must only remove objects to succeed in a full catalog.
- **Cost:** One more catalog version for each move. A table that 0.4.0 has moved has no such record, so the changelog says to revoke its grants.
- **Test:** `WithdrawnAccessTest.keepsTheLastSchemaOfADroppedTable`.
