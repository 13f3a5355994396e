# /v1/query ignored Idempotency-Key

A tester, which is a model, found it at cdba4a43. A retried `INSERT` was stored twice, because only the upload endpoint read the header.

The header now sets the session's key. With DDL or `CALL`, which no key covers, the request is refused: a repeated `TRUNCATE` would otherwise look protected. `CREATE TABLE AS` had left
the session's key for the next write, and now uses it up. `CALL` writes no rows and still leaves it, since dropping it would silently unprotect the write that follows.

`IdempotencyKeyTest` shows both.
