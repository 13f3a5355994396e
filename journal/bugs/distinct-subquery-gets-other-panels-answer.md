# A join to `SELECT DISTINCT` returned the answer of the join without it

- **Found by:** an independent tester, which is a model.
- **How it showed:** Two panels that differed only in `DISTINCT` both returned 72000, where the second should have returned 24000. After a write, both were wrong.
- **Cause:** The key of a derived state described each input by chosen fields, while a closure turned the mirror's groups into rows. Rows and groups without
  aggregates have the same view and had the same fields, but one closure repeated each row by its count.
- **Fix:** The closure is gone. A `MirrorReader` is a value that reads nothing but its components and the mirror, and the key contains it whole.
- **Cost:** None.
- **Test:** `SharedStateTest`, which runs each plan beside every plan that differs from it in one node or field.
