# A task without a leader epoch resumed after a truncation

- **Found by:** an independent tester, which is a model.
- **How it showed:** A source with `start = 'latest'` skipped 100 of 150 new records once a truncated partition had grown past its offset.
- **Cause:** Only a position's leader epoch reveals a truncation, and start positions had none. An offset out of range was retried like any error.
- **Fix:** Start positions get the partition's current epoch, and an offset past the end is refused. An offset out of range is stored as the task's `stopReason`, which also covers the positions that earlier versions stored.
- **Cost:** The register has format version 2. Such a task continues only as a new source.
- **Test:** `KafkaReportingTest.aTruncatedLogStopsASourceThatHasReadNoRecord` and `aTooLongNameAndAnOffsetPastTheEndAreRefused`.
