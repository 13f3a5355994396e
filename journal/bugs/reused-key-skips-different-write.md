# A reused key with other bytea or array parameters reported success

A tester, which is a model, found it at cdba4a43. The second write got the first one's tag instead of 22023, and was not applied. NULL and the text `null` did the same.

The digest covered the parameters' `toString()`, which is ambiguous. `StatementDigests` now hashes each parameter's SQL text form with its length. The binary form was
rejected, because `ALTER TABLE` can widen a parameter's type. Keys that an earlier release registered keep the old digest until they expire.

`IdempotencyKeyTest.reuseWithParametersThatPrintAlikeIsRefused` shows it.
