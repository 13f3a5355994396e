# Open HTTP requests were in no memory account

- **Found by:** an independent tester, which is a model.
- **How it showed:** Thousands of chunked uploads that had each sent one row ended a gateway of 742 MiB.
- **Cause:** The server limited only idle connections. Each open request has a thread and buffers.
- **Fix:** Each request counts 48 KiB, or 112 KiB with TLS, in an account of a quarter of the heap, and an upload 96 KiB more. These are estimates from the buffers' sizes. Beyond three
  quarters of the account an upload gets 503. A refused upload is still read to its end, so beyond the whole account the server closes a new request's connection. The gateway now survives 16,000 open uploads.
- **Cost:** A few atomic additions for each request. A gateway of 742 MiB has about 990 open uploads.
- **Later:** [Monitoring during an overload](full-http-account-closes-health-checks.md), and [idle connections](uncounted-connections-and-savepoints.md).
- **Test:** `UploadHeapTest.refusesOpenUploadsThatExceedTheirMemory`, `RequestMemoryExecutorTest`.
