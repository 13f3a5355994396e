# Three panels that the manual calls incremental were computed again

An independent tester, which is a model, saw it in `EXPLAIN ANALYZE`. No answer was wrong.

| Panel | Cause | Fix | Test |
| --- | --- | --- | --- |
| Idle during retention or an import | The background step asked for the changes of a replaced content version, and discarded the state. | It continues at the newest content version, unless the change touches its window. | `IdleViewTest` |
| Any, after retention or an import with a file of several days | Such a file has no day, and its change was recorded as one of all times. | The change has the files' time range, which retention ends at the first retained time. NULL counts only if a file may have it. | `ContentChangeTest` |
| `bit_and`, `bit_or`, `bit_xor` | The gateway collected every row. | A view counts the distinct values, as for `mode`. `bit_xor` uses the counts' parity. | `RefreshCostTest.bitwiseAggregatesComeFromAView` |
| A time bound in `WITH` or `VALUES` | The row was a join's build side, whose digest is in the view's key. | `ConstantJoins` inlines one constant row that has a date or timestamp. | `RefreshCostTest.joinedRowOfTimeBoundsIsAWindow` |

The first row's fix alone left the tester's case failing: its test had one file for each day, whereas tiering had put the case's 40 days into one file.

- **Cost:** A bitwise aggregate's view has a group for each distinct value. Not measured.
- **Open:** `string_agg`, `array_agg`, `jsonb_agg` and `jsonb_object_agg` without `DISTINCT` still scan. Their results depend on the rows' order, whose last key is
  the row's identity, and a view has no identities. Counting distinct values would reorder the elements, so that a saved cut's answer would change.
  `RefreshCostTest.orderDependentAggregateComesFromAView` is expected to fail.
