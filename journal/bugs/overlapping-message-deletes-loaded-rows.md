# An overtaken attempt of a message deleted the rows of its retry

- **Found by:** a developer, which is a model, from the code, and then reproduced with a pipeline whose Sync is late.
- **How it showed:** A message had `DELETE`, a write that reads the table, and a load with a key. A second attempt committed while the first one waited. The first one then deleted loaded rows.
- **Cause:** The message commits in [stages](deferred-write-splits-retried-reload.md), and a stage did not see the keys of later ones.
- **Fix:** A stage knows the later keys of its tables (`DeferredKey`). Before its appends and after each conflict it asks whether one has a stored part, and then fails with `40003`. The next retry succeeds.
- **Cost:** One lookup for each later key and stage.
- **Test:** `WriteGroupTest.overtakenAttemptDeletesNoLoadedRow`, and `TransactionRetryTest.earlierStageDeletesNoRowThatAnotherAttemptStoresDuringItsAppend`.
