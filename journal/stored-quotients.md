# The scale of a stored quotient

## Problem

`CREATE TABLE AS SELECT avg(amount)` made a `numeric` column without a precision, which Iceberg can hold only as a string. So the most common summary
table had no numbers for other engines. An Iceberg decimal has at most 38 digits and one scale, while the decimals of a quotient depend on its operands.

## Options

| Option | Verdict |
| --- | --- |
| Keep the string | The [earlier choice](bugs/iceberg-numeric-is-string.md). It changes no value, but a reader sorts and compares text without an error. |
| Refuse a quotient without a cast | Breaks statements that work. |
| `double precision` | Has only 15 digits, and changes the type of later arithmetic. |
| Scale 24 | Tried earlier. It leaves 14 integer digits, and refused averages from 1e14. |
| A scale from the query's result | The table's type would depend on the data, and the query would run twice. |
| `numeric(38,18)` | Chosen. Its 20 integer digits hold the average of any `bigint` column, and 18 decimals hold the 16 that PostgreSQL gives an average of integers from 1 on. |

## Design

Only a value that its function has already rounded is rounded again. One that is computed from a column without a precision [stays a plain `numeric`](bugs/create-table-as-rounds-exact-values.md). Where the expression fixes the scale, as a product's,
the column has that scale, up to 38, and refuses a value that does not fit. A cast to plain `numeric` still keeps every digit, as a string for Iceberg, and so does
a copy of such a column. Stored tables keep their types, so no format changes.

## Cost

A quotient below 1 loses its decimals after the 18th: `1.0 / 3` has 20 in a query, and a value below 5e-19 becomes 0. A quotient from 1e20 on fails with `22003`.
`DerivedNumericTest` shows each case.
