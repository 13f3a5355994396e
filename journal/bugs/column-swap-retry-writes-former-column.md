# The retry of an upload that a column swap had refused filled the former column

- **Found by:** a tester, which is a model. cdba4a43 does so at the first attempt.
- **How it showed:** The upload got `40003`, and its retry was acknowledged. Its missing rows arrived after the backfill, with NULL in the new column.
- **Cause, fix and cost:** Those of [a partly stored write](started-write-escapes-name-guard.md).
- **Test:** `ReusedNameTest.failsAPartlyStoredWritePermanentlyAfterAColumnSwap` and `aRetryFillsNoFormerColumnThatTheSwapHasRead`.
