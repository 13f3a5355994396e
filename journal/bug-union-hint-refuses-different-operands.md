# A cut hint's scope over a `UNION` depends on spelling

- **Found by:** the tester who checked this release's change, which is a model.
- **State:** open. No fix has been tried.
- **Cause:** `SourceSignature` compares tokens: it drops qualifiers and parentheses that matter, and does not see through a subquery or `TABLE`. It has to compare bound plans.
- **Test:** `OpenSqlBugTest.cutHintDoesNotCoverAnEquivalentUnionOperand`, expected to fail.
