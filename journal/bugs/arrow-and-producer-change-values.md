# An Arrow float and an unpaired surrogate were silently changed

A tester, which is a model, found it at cdba4a43. A `float64` of 2^62 was stored in a `bigint` column as 4611686018427388000, and the producer sent half of a surrogate pair as `?`.

The Arrow reader converted through a double's shortest decimal, which from 2^53 on is another integer. It now uses the exact value there, in both directions. The producer checks each
event for unpaired surrogates, which costs one pass over its text, and fails it as `INVALID`. Escaping the surrogate for the gateway to refuse was rejected: after a backslash it would become valid text.

`ArrowRowReaderTest.convertsBetweenLargeIntegersAndFloatsOnlyExactly` and `EventProducerTest.anEventWithAnUnpairedSurrogateIsInvalid` show it.
