# A paused log follower exhausted its heap

- **Found by:** a developer, which is a model, among the [leads on memory](../memory-leads.md#a-paused-log-follower).
- **How it showed:** 64 clients each copied three rows of 6 MB, with 64 shards and `log.failure-timeout=20s`. A log node with a heap of 128 MiB was paused
  several times, and exited with `Java heap space` in 2 of 2 runs. No write was lost.
- **Cause:** A node refuses entries while its WAL queue is full, but only once its event loop reaches them. After a pause, the I/O threads read faster than that,
  and their only bound was 128 MiB for each connection. In a heap dump, six replication requests and four appends that waited for the loop were 42 of the 93 MiB in large arrays.
- **Fix:** While a sixteenth of the heap waits for the loop, the I/O thread refuses further appends and replication requests with `57P03` (`EntryAdmission`).
  Such a request has had no effect, and its sender retries it as for a full WAL queue. Other requests are never refused.
- **Rejected:** A server that stops reading at an eighth of its heap. That bounds a connection instead of the node, delays the heartbeats and cut rounds behind the entries, and changes every role.
- **The failed writes of that experiment:** 3 of 192 failed with `57P03`. Its logs show that two leaders reported slow disks and claimed their epochs during the pauses.
  A seal waits for every live node, and with this failure timeout the paused one counted as live. One shard's seal took 13 s, until that node resumed, and it then chose that node as the leader.
  A cut round reached `log.request-timeout`, also 20 s, at a load of over 500. So this can happen without that limit, whenever the failure timeout is near the request timeout.
- **Checked:** With the fix, 3 of 3 runs had no exit and 192 successful writes, on 32 shared cores at a load of about 120. Two of them counted the rows, which were right. So did one run with the default timeout.
- **Cost:** A refused entry is transferred again. Throughput was not measured.
- **Test:** `EntryAdmissionTest`, which blocks the loop. Without the fix, entries as large as the whole heap wait for it.
