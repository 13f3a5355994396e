# Iceberg readers got a `numeric` of `CREATE TABLE AS` as a string

- **Found by:** an independent tester, which is a model. The model that fixed it found the rounding.
- **How it showed:** A column of `sum(amount)` was an Iceberg `string`. A column of the literal `0.0` was `numeric(1,1)`, and silently rounded a later `0.25`.
- **Cause:** The column took the expression's internal type: no precision, which an Iceberg decimal needs, or the narrowest one that holds the result.
- **Fix:** Unless the output is a source column, or a cast in the statement names its type, it is `numeric(38,s)`. `NumericScales` derives `s` from the plan.
  Since nobody declared the scale, the column refuses a value that it would have to round.
- **State:** A quotient [is now rounded](../stored-quotients.md). A column of an earlier release stays a string, because Iceberg cannot change its type.
- **Rejected:** Refusing every quotient breaks `CREATE TABLE AS SELECT avg(...)`. A fixed scale of 24 was tried, and a tester showed that it refuses averages from 1e14, products of quotients
  and copies of old columns, which all worked before. Rounding gives values other than PostgreSQL's.
- **Why no fix keeps every value:** Iceberg's only exact numeric type is `decimal(p,s)`, with `p` at most 38 and one `s` for the column, which no schema change may alter.
  A quotient's scale depends on its operands' values. In PostgreSQL, `avg` of one `numeric(30,2)` column is `0.00333333333333333333` for the group (0.01, 0, 0),
  and 1e27 for the group (1e27): together they need 28 + 20 = 48 digits. So even a type that is chosen from the query's result may not exist, and where it does,
  it refuses later rows that the column accepts today. A plain `::numeric` declares a column for any value. `double` rounds, and `binary` or a struct is no more a number than a string is.
  What remains is to round, to refuse or to store the exact digits as a string, and only the last changes no value.
- **Cost:** Values have trailing zeros up to `s`. A later value with more decimals, or any with over 38 - `s` integer digits (at least 20), fails with `22003`.
  A computed column that had at most 18 digits now has the slower representation of wide numbers, unless it is cast; not measured.
- **Test:** `DerivedNumericTest`.
