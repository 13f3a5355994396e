# One stalled upload stopped a table's tiering

A tester, which is a model, found it. The store stopped reading an 18 MB upload and kept the connection open. The round never ended, and nothing was logged.

**Cause.** A socket's timeout bounds only reads.

**Fix.** `UploadTimeoutClient` aborts a request whose body has made no progress for 10 s, and `ObjectStore` retries it. That covers imports, compaction and the offloader too.
The SDK's timeout for a whole attempt was rejected: any value either waits for minutes, or fails every large upload on a slow link.

**Cost.** One virtual thread for each upload.

**Test.** `ObjectStoreTimeoutTest.uploadThatTheServerStopsReadingIsRetried`.
