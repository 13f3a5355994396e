# Scalar functions: PostgreSQL's results on vectors

## Problem

Results must equal PostgreSQL 15's in value, display scale and SQLSTATE, and the common expressions must run as loops over
primitive arrays. The two conflict most for `numeric`, whose scale belongs to the value and not to the type.

## Decisions

**A numeric is a long only where the types prove that it fits.** `+`, `-`, `*`, `%` and rounding derive a precision and a
scale, and use BigDecimal above 18 digits. The long loops therefore need no overflow check. The alternative, longs with a
fallback per batch, would make a vector's representation depend on its data in every operator; it was not built.
Two common forms stay on BigDecimal: `numeric(12,2) * integer` has 22 digits, and `CASE ... THEN amount ELSE 0 END` mixes
display scales (PostgreSQL prints `0`, not `0.00`).

**The folder narrows arithmetic once constants are known.** The constant 60 has 2 digits, but its type has 10. The narrowed call
is wrapped in a cast to the declared type, so plans keep their types.

**`floor(a / b)` is one function.** The quotient's scale depends on the values, but its floor has scale 0. PostgreSQL rounds the
quotient to 16 or more digits first, which can carry into the integer part, so a plain floor division is not exact. Rows
whose dividend is within 2^-46 of the next multiple of the divisor take the BigDecimal path.

**A time zone is an immutable table, indexed by 102-day buckets.** Caching the last offset's validity interval would need
state per thread, and would miss on data that spans years. With the table, compiled expressions are thread-safe.

**Dictionaries are used for whole subexpressions, not in each function.** Any subexpression of one string column is evaluated once
per entry. A predicate that can fail sees only the entries that the selected rows use.

**JSON access skips bytes.** `->` first parsed the whole value into a tree. Stored text is valid, so a member is found by
counting brackets. Two steps over 200,000 rows fell from 1,743 to 268 ms of wall time on a loaded machine; PostgreSQL took 37 to 68.

Regular expressions have [their own entry](regular-expressions.md).

## Measurements

One thread, batches of 8,192 rows in cache, three intervals of 0.3 s after one of warm-up, no JMH. The machine, a shared
32-core AMD EPYC, had a load average of 42, so only large ratios mean anything.

| Expression | M rows/s |
| --- | --- |
| `amount > 500` into a selection, half selected | 856 to 1,070 |
| `channel = 'web'` on a dictionary of 3 | 1,130 to 1,614 |
| `amount * 1.08` | 226 to 1,402 |
| `date_trunc('hour', ts)`, New York | 80 to 124 |
| `date_trunc('day', ts)`, New York | 58 to 60 |
| `floor(extract(epoch from ts) / 60) * 60` on longs, before the final cast | 99 to 122 |
| The same with `round`, which takes the BigDecimal path | 2 |
| Text input of `bigint` / `numeric(12,2)` / RFC 3339 `timestamptz` | 59 to 83 / 71 to 83 / 29 to 32 |

## Wrong guesses, found by comparison with PostgreSQL

- `date_part` is not `extract` cast to a double. PostgreSQL adds the fields in floating point, and the last digit can differ.
- `round(x, n)` limits `n` to 16,383, not to 2,000.
- A call with a NULL constant must fold to NULL before its other constant arguments are validated.
- `right(text, -2147483648)` returns the whole string in PostgreSQL, by an integer overflow. [Sonmar does the same](bugs/right-of-lowest-integer.md).
