# A cut hint covered a `UNION` operand that was only spelled differently

- **Found by:** an independent tester, which is a model.
- **How it showed:** A comparison of two cuts whose operands differed in an alias gave equal counts, with no error.
- **Cause:** `HintScopes` compared the tokens of `FROM` and `WHERE` one by one.
- **Fix:** The first fix omitted aliases, qualifiers and order from the tokens; [the second](union-hint-refuses-different-operands.md) compares plans. Refusing every operand that
  reads the same table was rejected: the manual promises that the hint covers the README's query.
- **Cost:** None.
- **Test:** `CutHintTest.refusesHintForPartOfQuery`.
