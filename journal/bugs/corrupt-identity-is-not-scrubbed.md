# Corrupt identity files accumulated on healthy log nodes

- **Found by:** an independent tester, which is a model.
- **How it showed:** A running node repaired its damaged segments, but not `identity`, so its disk later counted as lost. In the simulation, after two such disks a restart opened no shard.
- **Cause:** The scrubber reads only segments.
- **Fix:** The node verifies that file every `log.scrub-interval`, and rewrites it with the disk ID that it runs with. A missing or truncated file still counts as a lost disk.
- **Cost:** One small read for each interval.
- **Test:** `ScrubTest.restartsAfterEachDiskWasCorruptedInTurn`.
