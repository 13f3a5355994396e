# Seven small wrong results of writes, savepoints and CSV uploads

A tester, which is a model, found it at cdba4a43.

| Symptom | Cause and fix | Test |
| --- | --- | --- |
| `EXECUTE` truncated and rounded its arguments | It cast them to the declared types with their modifiers, which `PREPARE` now drops. | `SessionTest.preparedParametersIgnoreTypeModifiers` |
| A cursor outlived `ROLLBACK TO` | A savepoint now records how many cursors had been opened. | `SessionTest.rollbackToSavepointClosesOnlyLaterCursors` |
| A CSV title that equals a column's name became the header | A one-column file whose first rows include another header is refused. Choosing the later line could drop real rows. | `CsvReaderTest.refusesAHeaderBelowATitleThatNamesAColumn` |
| `+1.234` and a padded `1.234` passed between semicolons | The check allowed for neither a plus sign nor trailing space. | `CsvReaderTest.refusesGroupedThousandsWithASignOrPadding` |
| Subqueries of `UPDATE` and `DELETE` ignored `sonmar.cut` | They are refused, as `INSERT ... SELECT` is. | `SessionTest.refusesSubqueriesOfWritesWhileACutIsSet` |

The other two, an `UPDATE` that failed on a row which its transaction had deleted and one with `random()` that conflicted with its own transaction, came from how a transaction
evaluated its buffered rows. They went with that design.
