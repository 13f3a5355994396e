# Concurrent multi-row `INSERT` statements ended the gateway

- **Found by:** a tester, which is a model.
- **How it showed:** 32 clients with 1.8 MB of SQL each gave `OutOfMemoryError`.
- **Cause:** Messages were read, parsed and planned before any admission, and a syntax tree and plan take many times the size of their text.
- **Fix:** A message above 64 KiB reserves from an eighth of the heap before it is read, and a text above 16 KiB from a quarter before it is parsed. A connection keeps the tree of a large Parse message only by a soft reference. A text whose tokens cannot fit in half of the heap gets `53200`. `ingest.memory` was rejected as the pool, because the statement reserves its rows there while it holds its tree.
- **Cost:** Large statements wait for each other, for up to 2 minutes. [Stalled messages](stalled-message-blocks-large-statements.md) and [prepared statements](prepared-statements-kill-gateway.md) are bugs of their own.
- **Test:** `GatewayHeapTest.servesConcurrentLargeInserts`.
