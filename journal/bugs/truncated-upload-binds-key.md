# An upload that ended inside its headers bound its key to 0 rows

A tester, which is a model, found it at cdba4a43. The JDK's HTTP server takes the end of the stream for the end of the headers, so the request looked like an empty upload, and the complete retry got 22023.

An upload with neither `Content-Length` nor `Transfer-Encoding` now gets status 411. Not registering empty uploads would still have acknowledged the truncated request.

`IdempotencyKeyTest.uploadThatEndsInsideItsHeadersBindsNoKey` shows it.
