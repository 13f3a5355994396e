# `EXPLAIN ANALYZE` showed whether a condition held for other tenants' rows

- **Found by:** an independent tester, which is a model.
- **How it showed:** Under `tenant = current_user`, a new view read 42 or 0 rows of a cube, and did not use the cube if the condition failed on a hidden row.
- **Cause:** The cube lifted the policy's equality out of its filter, like any that differs between panels, and ran the query's expressions on all tenants' rows.
- **Fix:** A [barrier's](../security-barriers.md) conditions stay in the cube's filter, unless the cube only reads and compares columns. The query reports no counts.
- **Cost:** Tenants share no cube that computes an expression.
- **Test:** `SecurityBarrierTest.cubeHidesRows`.
