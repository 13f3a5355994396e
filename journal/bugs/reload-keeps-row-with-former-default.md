# A reload that changed a default kept a concurrent row with the former one

- **Found by:** an independent tester, which is a model.
- **How it showed:** Another session inserted a row during `BEGIN; TRUNCATE; ALTER TABLE ... SET DEFAULT 'EUR'; load; COMMIT`. It stayed with `USD`, which no serial order gives.
- **Cause:** The writes after a `TRUNCATE`'s boundary follow the whole transaction. [The check](truncate-keeps-row-without-its-values.md) that they mean the same there omitted the defaults, which are not in the table's definition.
- **Fix:** The boundary is used only if the defaults are unchanged too.
- **Cost:** Such a reload fails with `40001` beside a writer, also one that uses no default.
- **Test:** `ConcurrentMessageTest.reloadKeepsNoRowWithAFormerDefault`.
