# A session variable had no length limit

- **Found by:** an independent tester, which is a model.
- **How it showed:** 175 idle sessions with a `search_path` of 4 MB each ended a gateway of 742 MiB.
- **Cause:** A connection counts a fixed size, and its variables could have any.
- **Fix:** `SET`, `set_config` and `ALTER ROLE ... SET` refuse a value above 4,096 characters with `54000`. The token of a cut of 256 shards fits. A role's stored setting still applies, whatever its length.
- **Cost:** PostgreSQL accepts longer values.
- **Test:** `GatewayHeapTest.refusesLongValueOfSessionVariable`.
