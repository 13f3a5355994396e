# A statement with 1,000 regular expressions ended the gateway

- **Found by:** an independent tester, which is a model, on a running cluster.
- **How it showed:** `x ~ p1 OR x ~ p2 OR ...` of 35 kB, where each pattern expands to 50,000 states.
- **Cause:** The limit on states applies to one pattern. The compiled expression retained all automata, and no account counted them.
- **Fix:** An automaton is a cache of its pattern. It is held by a soft reference, and compiled again after the collector has needed its memory.
- **Cost:** A statement whose automata exceed the heap compiles them repeatedly, and causes full collections.
- **Test:** `AmplifyingCallsTest`.
