# `has_table_privilege` ended a gateway with thousands of users

- **Found by:** an independent tester, which is a model.
- **How it showed:** With 2,000 users and 1,000 views, 8 concurrent calls gave `OutOfMemoryError`, or stalled a larger gateway for minutes.
- **Cause:** Each execution built a map of every role's privileges on every relation, in no account. `information_schema.table_privileges` lists as many rows.
- **Fix:** If the role is the current one, a constant or a parameter, the maps of table, column and schema privileges and of memberships have only that role, also in a policy.
  All maps and rows of `pg_catalog` and `information_schema` count towards the account of large statements as they are built, and check for cancellation.
- **Cost:** A statement whose catalog rows exceed a quarter of the heap fails with `53200`. That includes a call whose role is a column or an OID, in a catalog of millions of pairs.
- **Test:** `GatewayHeapTest.computesOnlyThePrivilegesOfTheNamedRole`.
