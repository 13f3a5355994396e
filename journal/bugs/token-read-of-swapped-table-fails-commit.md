# A read at a token from before a swap failed every commit that emptied the current table

- **Found by:** a tester, which is a model, in its check of [the guard of exports](truncate-after-export-at-token-loses-rows.md), which caused it.
- **How it showed:** A block that undid a swap got `40001` without a writer.
- **Cause:** The read was recorded under the table's name at the token, so the table that has that name now counted as swapped in during the block.
- **Fix:** It is recorded under the name that the transaction sees.
- **Test:** `TokenExportTest.blockUndoesASwapAfterAnExportAtAnEarlierToken`.
