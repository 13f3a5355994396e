# An idempotency key names one request

Nine bugs had two causes. A key was registered when its statement was added, long before anything was written. And a request was identified
by its parts or its plan, which depend on the table's definition and on the execution.

## The design

- A statement only looks its key up when it is added. The commit registers all keys before its DDL and its first append. The lookup is a new
  read of the log; a miss by a deposed leader is harmless, because the registration then returns the earlier attempt, and the statement is evaluated again.
- A commit that certainly appended nothing releases its registration. A retry that finds no part stored first joins the registration. Both
  propose a value for one log key, so only one succeeds. The next registration goes under a log key that names the released attempt.
- The registration has a second digest, of what the client sent, and the shard and row count of each part. A retry asks the shards which parts
  they have. If they have all, it evaluates nothing. Otherwise it divides its rows as the first attempt did, and appends the missing parts.

## Rejected

- A lookup by registering a placeholder, which needs no change of the log: a rolled-back attempt would start the key's hour, and the real
  registration could become unreachable minutes after it was written.
- Replacing a registration in the log: keys live in immutable runs.
- Chunk sizes that do not depend on the definition: keys of earlier releases need the old sizes, and a widened column still changes the payload.
- Parsing a retry with the first attempt's definition: every load would need a lookup before its input is read, and the definition would have to be stored.

## Costs

None of these was measured.

- Every write with a key looks up a [shortcut](bugs/released-key-expires-early.md), beside its evaluation.
- A load with a key hashes its raw input with SHA-256.
- A registration of 16 parts grows by about 180 bytes, estimated from its fields.
- A statement with a cut has one more round trip, the lookup, and one less fsynced append, since it no longer records its completion.
- A retry has two more rounds of lookups, and sends no stored part again.
