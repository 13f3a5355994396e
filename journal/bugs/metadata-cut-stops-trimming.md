# A log node without metadata stopped all trimming

A tester, which is a model, found it. A log node that reached no metadata node kept leading, and the logs of all nodes grew although every row was tiered.

**Cause.** Only a leader records its shard's trim position and key runs, in ZooKeeper. The shards share write-ahead log files, so one untrimmed shard keeps them all.

**Fix.** `RelayedEpochStore` repeats a read or a compare-and-set through the other log nodes after 500 ms. The node learns of newer records from heartbeats, as it did before. It therefore trims, seals and frees its own disk, and stays healthy.

Moving its shards was rejected. It needs a probe of the metadata and a further rule of placement, and the node's own disk would still fill.

**Cost.** On such a node each change of a record takes 500 ms longer.

**Test.** `PartialFaultTest.trimsEveryDiskWhileALeaderReachesNoMetadataNode`.
