# gen_random_uuid() gave all rows of a write one value

A tester, which is a model, found it at cdba4a43. `INSERT ... SELECT gen_random_uuid() FROM (VALUES ...)` reported 3 rows and stored 1. `ON CONFLICT DO UPDATE` gave all rows one token, a lateral item had one value, and statements that shared a cut shared `random()`.

`random()` hashes the cut and its arguments, and only the executor adds a row identity. The write path evaluated projections of `VALUES` and the `SET` list of
`ON CONFLICT` itself. Column pruning removed a lateral item's unread outer reference, so it ran once. Only `gen_random_uuid()` had a nonce.

Volatile projections now go to the executor, `ON CONFLICT` passes the key's hash, and pruning keeps the outer references of a volatile node. `StatementRows.bindNonce` gives
every call in a write a 128-bit nonce, which a retry takes from its key's registration. A nonce derived from the key was rejected, because it makes UUIDs guessable. A stateful
generator was rejected, because a retry must build the same parts. It costs one pass over the plan of each write that is not a list of constants.

`RandomValueTest` and `LateralRandomTest` show it.
