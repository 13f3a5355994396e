# An `IN` list of reals rounded an exact operand

- **Found by:** an independent tester, which is a model.
- **How it showed:** `id IN (16777216::real, 1::real)` also matched 16777217.
- **Cause:** The operand was converted to the list's type too.
- **Fix:** Only the candidates become `real`, and the comparison is in `double precision`, as in PostgreSQL.
- **Cost:** None.
- **Test:** The `16777216::real` line of `scalar-functions.sql`, in `PostgresComparisonTest`.
