# A word count failed with `53200`

- **Found by:** the tester of queries, which is a model.
- **How it showed:** `FROM documents, unnest(string_to_array(body, ' '))` failed over 10,000 texts of 3 kB, although no single value was large.
- **Cause:** A set-returning function's arguments were computed for a whole batch, which exceeded the limit on growth.
- **Fix:** The batch is split until they fit.
- **What remains:** Keys of groups and joins, and arguments of aggregates and windows, had the same bug, which [was fixed later](long-computed-keys-do-not-spill.md).
- **Test:** `WriteHeapTest.expandsArgumentsThatOutgrowTheirBatch`, which fails without the fix.
