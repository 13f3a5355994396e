# Readers of uploads held more than they had reserved

- **Found by:** an independent tester, which is a model, on a gateway of 512 MiB.
- **How it showed:** Each of these ended the gateway: 24 JSON uploads with values of 7 MB; 4 CSV uploads whose first line had 4 million fields; 2,600 open `COPY` statements on a table of 1,500 columns;
  2,500 requests with headers of 300 kB; and 8,250 prepared statements with names of 60 kB.
  Later finds were 64 uploads or Kafka tasks with arrays of 500,000 elements, one Arrow row with 50 such arrays, and loads of short strings into a wide table.
- **Cause:** A reader reserved at most 4 MiB for its input, and nothing before its first row. The search for a CSV header split a whole line, and a JSON array became one string for each element, without a limit.
  Binary `COPY` allocated twice a field's declared length. An array was reserved only after its row, and then as at most 2 MiB. Headers, names and the dictionaries of string columns were in no estimate.
- **Fix:** Every text or binary reader reserves six times its longest row as that arrives, and its fixed buffers in an account of their own, where further loads wait. In the pool of writes, idle loads would have blocked all others.
  The header search splits lazily, an array's text has the limit of a row, and a request's headers take at most 32 KiB. The names of statements and portals count, and so does an Arrow schema.
  An array's elements are counted and reserved before it is parsed, and a row with more than fit in 8 MiB is refused then. A Kafka task reserves once, before it decodes, so it assumes the most elements that its records can have.
  For a plain `numeric` or `jsonb` column it also scans the records for exponents, since 64 tasks with values such as `1e131000` ended a gateway too.
- **What the first fix broke:** A second tester showed that idle `COPY` statements on a wide table then blocked every load, and that the write which had left the pool could wait for readers that waited for it.
  That write now never waits for the account, and narrow readers may exceed it. Reserving full dictionaries for all string columns made 16 loads of repeated values wait for each other, so their actual size is reserved.
- **Idle `COPY` statements:** 380 of them on 300 text columns still blocked loads of wide tables, which release 0.4.0 served. They had reserved builders that a reader creates only after its first buffer is full.
  A `COPY` now reserves its reader once 4 KiB of input have arrived. A lower estimate would be wrong for a load that has builders: by the code, an empty dictionary's table alone takes 448 bytes.
- **Open:** Uploads that stall, and `COPY` statements that stall after 4 KiB, still fill the account, and a wide upload then waits up to 2 minutes without a 503.
  Refusing it at once would also refuse bursts of uploads that now wait briefly and succeed. A short timeout for uploads alone was not built. `SessionHeapTest.answersAWideUploadBehindStalledCopies` is expected to fail.
- **Cost:** Loads of long rows or of many distinct strings, and Kafka tasks of a table with an array column, wait for each other sooner. The JDK's server closes a connection whose headers are too long, without a status.
- **Test:** `UploadHeapTest.servesConcurrentUploadsOfLongLines` and `limitsTheSizeOfHeaders`, `SessionHeapTest`, `CsvReaderTest`, `ExponentSizesTest`, `KafkaMemoryTest.longArraysOfManyTasksLoad`.
