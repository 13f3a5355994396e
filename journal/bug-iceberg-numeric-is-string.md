# Iceberg readers got a `numeric` of `CREATE TABLE AS` as a string

- **Found by:** an independent tester, which is a model. The model that fixed it found the rounding.
- **How it showed:** A column of `sum(amount)` was an Iceberg `string`. A column of the literal `0.0` was `numeric(1,1)`, and silently rounded a later `0.25`.
- **Cause:** The column took the expression's internal type: no precision, which an Iceberg decimal needs, or the narrowest one that holds the result.
- **Fix:** Unless the output is a source column, or a cast in the statement names its type, it is `numeric(38,s)`. `NumericScales` derives `s` from the plan.
  Since nobody declared the scale, the column refuses a value that it would have to round.
- **State:** open for a scale that can exceed 18, as a quotient's does, and for a column of an earlier release, whose type Iceberg cannot change.
- **Rejected:** Refusing every quotient breaks `CREATE TABLE AS SELECT avg(...)`. A fixed scale of 24 was tried, and a tester showed that it refuses averages from 1e14, products of quotients
  and copies of old columns, which all worked before. Rounding gives values other than PostgreSQL's.
- **Cost:** Values have trailing zeros up to `s`. A later value with more decimals, or any with over 38 - `s` integer digits (at least 20), fails with `22003`.
  A computed column that had at most 18 digits now has the slower representation of wide numbers, unless it is cast; not measured.
- **Test:** `DerivedNumericTest`, whose `archivesAQuotientAsADecimal` is expected to fail.
