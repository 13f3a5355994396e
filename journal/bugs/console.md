# The console showed stale or inexact numbers, and dropped or repeated statements

Found by a tester, which is a model, in Chromium. `ConsoleTest` shows each fault, except for the duration of a large result's parsing, which it does not time.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A statement that was submitted during another one vanished, and the first one's answer stood under its text | The submission returned silently | A notice says that it was not run, and an answer names its statement if the editor has another |
| A dashboard kept old numbers while the gateway was stopped or did not reply | Only a finished refresh changed the page | A timer dims each card that is over 6 s old, and shows its age |
| Two quick presses of Ctrl+Enter ran an `INSERT` twice | Only a held key was recognized | A second press within 500 ms is refused with a notice |
| 400,000 rows blocked the tab for seconds, and the notice of a cut-off table was out of view | Every value went through a reviver; the notice was inside the scroll area | Only the rows that can be shown do; the notice is outside |
| A tooltip rounded large values | A point held a double | It holds the value's text |
| A chart omitted a measure, and did not name the one that it drew | It drew the third column only | A result that a chart cannot show whole is a table |
| One slow query stopped all cards of the Cluster page | They awaited each other | Each refreshes by itself |
| A `timestamp` had a `Z`, and `jsonb` `"123"` and `null` looked like `123` and NULL | Values were formatted without their type | They are formatted by type. The HTTP API has one `null` for both nulls, so the cell says so. |
| A lost reply said only "Failed to fetch" | | It says that the outcome is unknown |
| A panel with a cut hint stood under the current token | The status assumed one cut | The panel names its cut |
