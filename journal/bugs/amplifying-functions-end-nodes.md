# One call of `array_replace` or `jsonb_pretty` ended every worker

- **Found by:** an independent tester, which is a model, on a running cluster. A test that calls the functions of the registry found the others.
- **How it showed:** `array_replace` on a row of 150 kB, and `jsonb_pretty` of a document of 1.8 MB, ended one worker after another. With a heap of 64 MiB and arguments of at most 4 MB, so did `->`, `->>`, `format`, `json_array_elements`, `parse_ident`, `regexp_matches`, `regexp_replace`, `regexp_split_to_array`, `SIMILAR TO`, `split_part`, `string_to_array`, long templates of `to_char`, `to_date` and `to_timestamp`, and calls that repeat one long argument 200 times.
- **Cause:** `GrowthLimit` saw a result only when it was complete. Some functions also listed all matches, fields or children to return one. The bound on a call's arguments left out repeated columns and batches of one row.
- **Fix:** `ResultLimit` applies the same limit while a result is built from its parts. Matches, fields and JSON children are iterated. A JSON path has at most as many items as a tree can have, and a template 4,096 characters. Only the first use of a column or constant in a call is free.
- **Cost:** Longer templates fail with `54000`. Speed was not measured.
- **Test:** `AmplifyingCallsTest`. Before the fix, 74 of its calls exhausted the heap. It has samples for strings, JSON, text arrays, integers, numerics and timestamps, and passes only short regular expressions.
