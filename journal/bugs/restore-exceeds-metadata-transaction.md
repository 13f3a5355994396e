# A cluster with 256 shards and many log nodes could not be restored

A tester, which is a model, found it. Every attempt failed with "a metadata transaction of 934027 bytes exceeds the limit".

**Cause.** One transaction wrote all shard records, and each names every log node.

**Fix.** Each shard but the first has its own transaction. The last one writes shard 0, for which the log nodes wait, and a repeated restore replaces what a failed one left.
Smaller records were rejected, since they only move the limit.

**Test.** `LargeRestoreTest`.
