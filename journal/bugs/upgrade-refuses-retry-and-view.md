# After an upgrade, a retry was refused and a stored view did not open

A tester, which is a model, found it at cdba4a43. Release 0.1.0 had registered an `INSERT` that casts computed text to a time by its rows, and the next release identified it by its plan. A view with `substring(code, '2', '3')` no longer bound.

A statement that finds an old registration without a cut now compares the digest of its rows. Inside a stored view, two untyped arguments of `substring` are still integers; only 0.1.0 can have
stored such a view, because `CREATE VIEW` refuses the text. Rewriting stored views was rejected, since saved cuts keep old catalog versions. The intended changes of `row_to_json` and of column aliases still apply to old views.

`RetryCompletionTest.retryMatchesAVersion1RegistrationOfItsRows` and `StoredViewTest` show it.
