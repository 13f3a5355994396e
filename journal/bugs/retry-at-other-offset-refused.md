# After ALTER TABLE, a retry at another offset of its message was refused

A tester, which is a model, found it at cdba4a43. The statement's digest covered the `toString()` of its syntax tree, which has each token's offset.

It now covers the tokens' kinds and values, which depend on neither offsets, comments nor the syntax classes. Hashing the raw text was rejected, because tracing adds a comment to each attempt.

`IdempotencyKeyTest.retryAfterAlterTableMayHaveAnotherOffsetAndComments` shows it.
