# A few large HTTP results ended the gateway

- **Found by:** a tester, which is a model.
- **How it showed:** The sixth keep-alive client that read a result of 57 MB gave `OutOfMemoryError`. Five slow readers did the same.
- **Cause:** The JDK's server keeps a buffer of twice the longest write for each connection, and no budget counted the results.
- **Fix:** Bodies are written in slices of 16 KiB. A result is reserved from the query memory pool, and spills beyond a tenth of `query.memory-limit`. Streaming was rejected, because status 200 promises a whole result.
- **Cost:** A large result passes through a spill file.
- **Test:** `GatewayHeapTest.servesLargeHttpResultsToSlowReaders`.
