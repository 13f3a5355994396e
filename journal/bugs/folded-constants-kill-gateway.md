# A short statement with many long constants ended the gateway

- **Found by:** an independent tester, which is a model, on a running cluster.
- **How it showed:** A select list of 400 times `repeat('x', 3000000 + n)`, which has 10 kB.
- **Cause:** Each folded value was bounded, but their sum was not, and admission estimates a statement from its text.
- **Fix:** The expressions of a plan, a projection or an aggregation share a `FoldingLimit`. It counts computed constants, and each further use of a long literal or parameter, and fails with `53200` above about a sixteenth of the heap. A query also reserves their size and that of its inlined nodes as transient memory, so that concurrent ones wait.
- **Not chosen:** Leaving a large constant unfolded would compute it for each row.
- **Cost:** A statement that computed between a sixteenth and an eighth of the heap in constants now fails. Constants that appear only once a subquery's constant column is inlined are bounded for each operator, not for the plan.
- **Test:** `AmplifyingCallsTest`, and `LargeQueryTest` for a select list.
