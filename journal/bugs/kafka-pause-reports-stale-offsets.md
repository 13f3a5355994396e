# The offsets of a paused Kafka source still advanced

- **Found by:** an independent tester, which is a model.
- **How it showed:** The documented move of a source loaded 67,500 rows for 60,000 records. `offsets` changed after `batch_pending` was false in 21 of 40 pauses.
- **Cause:** A task checked the catalog, decoded a batch and stored it. A pause in between did not touch its register, so the compare-and-set succeeded.
- **Fix:** A pause changes the catalog and then rewrites each task's register. An attempt reads its register and then the catalog. So it either sees the pause or loses its next compare-and-set.
- **Rejected:** A flag in the register is a second copy of `paused`, which a crash can leave different from the first.
- **Cost:** A pause writes each register, and each attempt of a task makes one linearizable read.
- **Test:** `SourcePauseTest` fails without the rewrite of the register. `KafkaFencingTest.aPauseCompletesTheBatchOfAGatewayThatHangs` fails without the wait. `offsetsAreFinalWhenAPauseReturns` runs the move under load, but missed the race on the old code in both runs.
