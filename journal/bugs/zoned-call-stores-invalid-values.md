# A quoted name called an internal function, which stored invalid values

- **Found by:** an independent tester, which is a model.
- **How it showed:** `"zoned call"('UTC'::text, 'abs'::text, NULL::int, 5000000000)` stored that value in an `integer` column, and the table's tiering stopped. No release has that function.
- **Cause:** Internal functions have a space in their names and trust their arguments, but a quoted identifier can contain a space.
- **Fix:** The parser refuses a function name with a space with `42883`. The bodies of `functions.sql` write `internal.raise_error`, which resolves nowhere else.
- **Cost:** None. The write path still trusts that a value of a column's type is in its range.
- **Test:** `SecurityBarrierTest.queryCannotCallAnInternalFunction`.
