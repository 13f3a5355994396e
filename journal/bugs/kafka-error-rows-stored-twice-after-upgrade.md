# A Kafka source could store error rows twice after an upgrade

- **Found by:** a review of release 0.4.0 by a model. It is reproduced from the stored state, and not by a crash of real processes.
- **How it showed:** Release 0.3.0 decoded a pending batch again after a column swap, stored the new rejections, and crashed before the rows. The upgraded source rejected those records again.
- **Cause:** The migration did not read the stream of those error rows, `NAME-altered-errors`.
- **Fix:** The log has that stream's row count. The migration omits the records of that many latest error rows within the batch's range, and adds them to `rejected_count`.
- **Rejected:** Omitting what the current table rejects. After another `ALTER TABLE`, that would lose records.
- **Cost:** One scan of the error table, only in that state.
- **Test:** `ProgressRegisterTest.aRecordThatAnEarlierReleaseHasRejectedAfterAColumnSwapIsOmitted`.
