# A half-written statement could not be completed within its key's hour

- **Found by:** a developer, which is a model, from the code.
- **How it showed:** A retry gave `40003` once the statement's cut was older than `cut.retention`. For a transaction that was open for 50 minutes, that was 10 minutes after its commit.
- **Cause:** Writes resolved their cuts like tokens, by the timestamp. The data stays for `cut.retention` after the last pin.
- **Fix:** The commit pins the cut again, as does each retry, and a write ignores the timestamp. With the default settings, the cut thus lasts for the key's hour.
- **Still open:** `cut.retention` is set below an hour, or the transaction was idle for longer than that. After a gateway's crash the missing rows exist nowhere else. Staging them would need the
  object store, without which writes must continue, or would keep up to 1 GiB for each key on the log's disks.
- **Cost:** A commit may store its gateway's pin again.
- **Test:** `LogCutResolverTest.retainedCutOutlastsItsTimestamp` and `RetryCompletionTest.commitPinsTheCutOfItsKeyAgain`.
