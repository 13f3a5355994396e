# An error showed whether a hidden row had a given text

- **Found by:** the author of the barriers, which is a model, by reading the code; reproduced on release 0.4.0.
- **How it showed:** Over a `security_barrier` view, a condition that builds a huge text only for `body = 'secret'` failed with `53200` if a hidden row had that value, and returned 0 otherwise.
- **Cause:** A filtered batch keeps its whole dictionary, and a condition that "cannot fail" was evaluated on all entries. Such functions can still exceed the limit on a value's size.
- **Fix:** Only a [leakproof](../security-barriers.md) condition is evaluated on unused entries.
- **Cost:** A condition such as `lower(name) = 'a'` first finds the entries that its rows use, as `LIKE` already does. On a busy machine, that was [within the noise](../security-barriers.md#cost).
- **Test:** `SecurityBarrierTest.unusedDictionaryEntryExceedsNoMemoryLimit`.
