# Readers of uploads held more than they had reserved

- **Found by:** an independent tester, which is a model, on a gateway of 512 MiB.
- **How it showed:** Each of these ended the gateway: 24 JSON uploads with values of 7 MB; 4 CSV uploads whose first line had 4 million fields; 2,600 open `COPY` statements on a table of 1,500 columns;
  2,500 requests with headers of 300 kB; and 8,250 prepared statements with names of 60 kB.
- **Cause:** A reader reserved at most 4 MiB for its input, and nothing before its first row. The search for a CSV header split a whole line, and a JSON array became one string for each element, without a limit.
  Binary `COPY` allocated twice a field's declared length. Headers and names were in no estimate.
- **Fix:** Every text or binary reader reserves six times its longest row as that arrives, and its fixed buffers in an account of their own, where further loads wait. In the pool of writes, idle loads would have blocked all others.
  The header search splits lazily, an array's text has the limit of a row, and a request's headers take at most 32 KiB. The names of statements and portals count.
- **Cost:** Loads of long rows wait for each other sooner. The JDK's server closes a connection whose headers are too long, without a status.
- **Test:** `UploadHeapTest.servesConcurrentUploadsOfLongLines` and `limitsTheSizeOfHeaders`, `SessionHeapTest`.
