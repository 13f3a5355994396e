# The console ran a `MERGE`, DDL or `CALL` twice

- **Found by:** an independent tester, which is a model.
- **How it showed:** A proxy closed the connection in place of the reply, and Chromium sent the request again. A counter rose by 2, and a `CREATE TABLE` said "already exists".
- **Cause:** The [first fix](console-resends-write-after-lost-reply.md) chose the statements that get a key by their first word, and the gateway accepted none for DDL or `CALL`.
- **Fix:** The console sends a `sonmar-unique:` key with every request. For DDL and `CALL`, the gateway commits that key to the log before the statement runs, and the tag after it.
  A repetition gets the tag, or `40003` without one. On a full log disk, a superuser's key travels with a barrier, so that the console can still drop a table or resume tiering.
- **Rejected:** Committing the key with the DDL. That gives a failed statement's repetition a better answer, but `CALL` and the DDL of sources would need this mechanism as well.
  Other keys stay refused, because a client that retries one after an error would never get the statement run.
- **Cost:** Two small commits for each such statement.
- **Tests:** `MonitoringTest.consoleAppliesAResentRequestOnce` in Chromium, `ConsoleTest.givesEachWriteItsOwnIdempotencyKey`, `HttpApiTest.runsOneSendOfDdlOrCallOnce` and
  `IdempotentRetryTest.recordsAnOutcomeOnAFullDiskOnlyWithABarrier`.
