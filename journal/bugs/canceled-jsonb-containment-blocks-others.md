# A canceled `jsonb` containment test blocked other queries

- **Found by:** a tester of the [reservation of parsed values](jsonb-function-on-aggregate-kills-gateway.md), which is a model.
- **How it showed:** `@>` on two arrays of 400,000 numbers ignored `statement_timeout`. Other sessions' large values then waited 2 minutes and failed with `53200`.
- **Cause:** The comparison is quadratic and never checked for an interrupt, while it held the node's turn for large trees.
- **Fix:** It checks at each step. `?|`, `?&` and `- text[]` were quadratic too, and now look their keys up in a set. JSON paths already checked.
- **Later:** A comparison that nobody canceled held the turn until it ended. Arrays of 32 elements or more are now compared through an index of their scalars
  (`JsonbArrayIndex`), at 8 bytes each; `testsContainmentOfLongJsonbArraysInLinearTime` shows it.
- **What remains:** Elements that differ only in how they combine frequent scalars are still compared in pairs.
- **Test:** `ExpressionCompilerTest.cancelsJsonbContainmentOnInterrupt`, which fails without the fix.
