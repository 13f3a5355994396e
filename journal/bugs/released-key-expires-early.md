# After a refused commit, an idempotency key expired early

A tester, which is a model, found it while checking [the new keys](../idempotency-keys.md). A `COMMIT` failed with 40001 and released its key, the client committed later, and a retry within
the hour was applied twice. The second registration was reachable only through the released one, which expired first.

A successor that may have written now records a shortcut to itself before it replies, and every write with a key looks that up first. Recording it before the appends was rejected: a second refusal would
occupy the shortcut, and expire early in turn. It costs one lookup for each write with a key, which also needs that lookup's shard. If the gateway dies between its appends and the shortcut, and no retry arrives
before the released registration expires, the key still ends with that one.

`RetryCompletionTest.keyOutlastsTheRegistrationOfARefusedAttempt` shows it.
