# A write failed with `0A000` after it had committed

- **Found by:** an independent tester, which is a model.
- **How it showed:** `UPDATE ... RETURNING pg_typeof(n)` with binary results failed, and its change was stored. A client that corrects the statement applies it twice.
- **Cause:** A write that ends its group commits before its rows are encoded, and the encoder refused the type only at the first value.
- **Fix:** The formats of a write's result are checked before the commit. Any error that still follows a commit is reported as `40003` by `AfterCommit`: in the end of the session's
  transaction, in the tags and rows of the PostgreSQL protocol, and in the rest of an HTTP reply. An upload closes its input before the commit.
- **Rejected:** Encoding all rows before the commit. A conflict changes them afterwards.
- **Cost:** Such a write is refused also if it returns no row.
- **Tests:** `WriteGroupTest.returningClauseWithoutABinaryFormatWritesNothing` and `MessageFlowTest.reportsAFailureAfterTheCommitAsAnUnknownOutcome`. No test makes an HTTP reply fail after its commit.
