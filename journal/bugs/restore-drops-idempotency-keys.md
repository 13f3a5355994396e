# A restore dropped idempotency keys silently

A review by a model suspected it, and a tester, which is a model, showed it: with one disk lost and one key block corrupt on the other, retries were applied twice after "No acknowledged write is lost".

**Cause.** `KeyManifestBuilder` omits a run with a missing block and the older runs of its epoch, and nothing compared the result with the shard record.

**Fix.** A block that the record lists, or a gap after the record's blocks, counts as a loss. `restore` names the shards and needs `--allow-data-loss`. The older runs are
still omitted, because the log keeps one range of blocks for each epoch. The fault exceeds one damaged disk, and the damaged run's keys cannot be recovered in any case.

**Test.** `RestoreLossReportTest.missingBlockOfUnexpiredKeysIsReported`.
