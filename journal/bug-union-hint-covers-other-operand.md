# A cut hint covered a `UNION` operand that was only spelled differently

- **Found by:** an independent tester, which is a model.
- **How it showed:** A comparison of two cuts whose operands differed in an alias gave equal counts, with no error.
- **Cause:** `HintScopes` compared the tokens of `FROM` and `WHERE` one by one.
- **Fix:** It compares a `SourceSignature`, which omits aliases, qualifiers, parentheses, order and conditions that are always true. Refusing every operand that
  reads the same table was rejected: the manual promises that the hint covers the README's query. Conditions that are equivalent in other ways still count as different.
- **Cost:** None.
- **Test:** `CutHintTest.refusesHintForPartOfQuery`.
