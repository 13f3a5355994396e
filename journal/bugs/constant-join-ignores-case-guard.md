# A join to constant times ignored a `CASE` guard

- **Found by:** a model that followed a tester's lead. No release has the bug.
- **How it showed:** `CASE WHEN v > 5 THEN 1 / b.divisor ...` in the condition failed with `22012`, although no row had such a `v`.
- **Cause:** `ConstantJoins` made the row's values constants, and the executor raises the error of a constant subexpression at once.
- **Fix:** It substitutes the values itself, and defers such an error until a row reaches it.
- **Cost:** None.
- **Test:** `StoredDefinitionTest.caseGuardsTheConditionOfAJoinToConstantTimes`.
