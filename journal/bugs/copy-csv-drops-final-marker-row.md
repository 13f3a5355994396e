# CSV COPY dropped a last row `\.` without a newline

A tester, which is a model, found it at cdba4a43. The tokenizer took it for the end marker, which in PostgreSQL's CSV format needs a line ending. It now needs one here too. In the text format `\.` is no valid value, so that is unchanged.

`CopyReaderTest.csvEndMarkerNeedsALineEnding` shows it.
