# A gateway's full send queue counts as a worker's failure

**Found by** a review of the design by a model. It was not shown on a cluster.

**How it showed.** In the code, a request that exceeded `rpc.max-in-flight-bytes`, as behind several large joins, made the worker suspect. Its scans then moved to substitutes, which must read its tails.

**Cause.** Only a missing reply counted as slowness.

**Fix.** A full send queue does too, if the worker has replied recently. One that has stopped reading still fails.

**Cost.** None.

**Test.** `WorkerClientTest.fullSendQueueDoesNotFailAWorkerThatReplies`, and `NettyTransportTest`.
