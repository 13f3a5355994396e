# A reload that altered its table kept a concurrent row with other values

- **Found by:** an independent tester, which is a model.
- **How it showed:** A block truncated an append-only table, replaced or swapped columns, and loaded it. A row that another session wrote meanwhile stayed, with NULL or swapped values.
- **Cause:** The writes after a `TRUNCATE`'s boundary are ordered after the whole transaction, but were encoded for the definition before it.
- **Fix:** The boundary is used only if its tables keep their names, and their columns with their names and without a new `NOT NULL`. Otherwise the reload fails with `40001`.
- **Cost:** Such a migration does not succeed beside steady writers.
- **Tests:** `reloadKeepsNoRowThatWasWrittenForOtherNames` and `reloadThatAddsAColumnKeepsAConcurrentRow` of `ConcurrentMessageTest`.
