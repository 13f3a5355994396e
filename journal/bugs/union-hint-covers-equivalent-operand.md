# A cut hint covered a `UNION` operand whose condition was equivalent by value

- **Found by:** an independent tester, which is a model.
- **How it showed:** A comparison of two cuts with `id > 0` in the hinted operand and `id >= 1` in the other gave equal counts, with no error.
- **Cause:** `PlanSignatures` compares expressions by their structure.
- **Fix:** Operands are also compared after `ValueNormalizer` has folded their constants, and has turned each column's comparisons, lists and negations into the set of values that they admit.
- **What remains:** Conditions that are equivalent only by arithmetic, such as `id > 0` and `id * 2 > 0`; that is undecidable in general. The statement then reads the hinted cut throughout.
  Refusing every operand that is not provably different was rejected: it refuses `LIKE 'a%'` beside `LIKE 'b%'`, and a hint after `SELECT` is the documented way to run any panel at a cut.
- **Cost:** A second signature for each operand of such a statement.
- **Test:** `CutHintTest.refusesHintForPartOfQuery`. `refusesOperandThatIsEquivalentOnlyByArithmetic` is expected to fail.
