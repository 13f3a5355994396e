# After `ALTER TABLE`, the identical retry of a write with untyped parameters was refused

- **Found by:** an independent tester, which is a model.
- **How it showed:** `0.123456789` for a `real` column that became `double precision` gave `22023`. `abc` for a `text` column that an `int` column replaced gave `22P02` at Bind.
- **Cause:** The digest covers the parameters' values, and the retry parsed their text with the types of the current catalog.
- **Fix:** Bind and `EXECUTE` look the key up. If it committed before the statement was described, `PlannedStatement.createRetry` infers the types from the commit's catalog, for that execution only.
  Doing so at Parse was rejected: a driver keeps the statement, and its later writes would be rounded to `real`. A digest of the text was rejected too: it would not match the stored ones, nor prevent the error at Bind.
- **Cost:** One lookup at the Bind of a write that has a key and an inferred parameter type, and one more for the later writes of its transaction.
  The median of such a one-row `INSERT` was 0.4 to 0.9 ms above that of one with a literal (3.2 to 4.9 ms), and at most 0.13 ms before: four rounds of 400 each, on a busy 32-core machine.
- **Not covered:** These still fail with `22023` or the parameter's error, and write nothing.
  - A binary parameter, which the client encodes anew for the changed type.
  - A type that changed between the first attempt's Parse and its commit (`retryInfersTheParameterTypeThatChangedBeforeItsFirstCommit`, expected to fail). The outcome would need the catalog version of each write, which changes its format.
  - An `INSERT` that failed inside a savepoint, succeeds after its column was widened, and is not rolled back. That retry has a row which the first attempt lacks, so it is another transaction, and success would lose the row.
- **Caused by the fix:** Another tester, also a model, reused a key for `16777217` after `16777216` and a widening from `real`. That write is now taken for a duplicate, as it would be without the widening
  (`refusesAReusedKeyWhoseParameterDiffersOnlyInTheWiderType`, expected to fail). We kept the fix, since that takes a client's misuse of a key, and the old bug hit correct clients.
- **Test:** `IdempotencyKeyTest.retryAfterAlterTableInfersTheParameterTypesOfItsFirstAttempt`.
