# `lag` was 0 behind an open transaction, and a long name hid the error table

- **Found by:** an independent tester, which is a model.
- **How it showed:** 1,000 records behind another producer's open transaction gave `lag` 0. A source with a name of 57 characters had an error table that no statement could name.
- **Cause:** Under `read_committed`, the consumer's lag ends at the last stable offset. SQL truncates identifiers to 63 bytes, and the table's name was not.
- **Fix:** `lag` ends at the high watermark. A name whose error table would exceed 63 bytes is refused.
- **What remains:** An error table that already has such a name stays unreadable.
- **Cost:** None.
- **Test:** `KafkaReportingTest.lagCountsTheRecordsBehindAnOpenTransaction` and `aTooLongNameAndAnOffsetPastTheEndAreRefused`.
