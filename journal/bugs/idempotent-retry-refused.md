# The identical retry of a write was refused with 22023

A tester, which is a model, found it at cdba4a43. It took `gen_random_uuid()`, `pg_backend_pid()` on a new connection, or `ADD COLUMN` before the retry of an upload of over 7 MiB.

The digests covered the execution's nonce and the chunk boundaries. A registration now has a digest of what the client sent, the nonce, and the layout of the parts; see [idempotency-keys.md](../idempotency-keys.md).

`IdempotencyKeyTest.retryOnAnotherConnectionRepeatsUuidsAndSessionValues` and `RetryCompletionTest.retryAfterAddColumnCompletesALoadOfSeveralChunksOnce` show it.
