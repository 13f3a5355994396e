# Iceberg readers got a `numeric` of `CREATE TABLE AS` as a string

- **Found by:** an independent tester, which is a model. The model that fixed it found the rounding.
- **How it showed:** A column of `sum(amount)` was an Iceberg `string`. A column of the literal `0.0` was `numeric(1,1)`, and silently rounded a later `0.25`.
- **Cause:** The column took the expression's internal type: no precision, which an Iceberg decimal needs, or the narrowest one that holds the result.
- **Fix:** Unless the output is a source column, or a cast in the statement names its type, it is `numeric(38,s)`. `NumericScales` derives `s` from the plan. Where the decimals depend on the data,
  as in a quotient, `s` is 24. Since nobody declared the scale, the column refuses a value that it would have to round.
- **Rejected:** Refusing every quotient, which was the first version, breaks `CREATE TABLE AS SELECT avg(...)`. Rounding gives values other than PostgreSQL's.
- **What remains:** A column that an earlier release created stays a string, because Iceberg cannot change that type.
- **Cost:** Values have trailing zeros up to `s`. A quotient with over 24 decimals or 14 integer digits now fails with `22003`, and needs `round` or a cast. So does such a value in a copy of an earlier release's column.
  A computed column that had at most 18 digits now has the slower representation of wide numbers, unless it is cast; not measured.
- **Test:** `DerivedNumericTest`. `schema-changes.sql` now compares a stored quotient through `trim_scale`.
