# Idle connections were in no memory account

- **Found by:** an independent tester, which is a model, as a lead.
- **How it showed:** 25,000 idle sessions need about 700 MB, and a gateway accepted them on any heap. Each could also keep an output buffer of 256 KiB after one large result.
- **Cause:** `gateway.max-connections` did not depend on the heap, and sockets that had not signed in had no limit.
- **Fix:** Each socket counts 32 KiB, or 80 KiB with TLS, in an account of a quarter of the heap. Sessions may take 7/8 of it, and then get `53300`. A socket beyond the whole
  account is closed. An idle connection holds a large output buffer only by a soft reference.
- **Measured:** 29.3 kB of live heap for each of 5,100 idle sessions without TLS. The figure with TLS is an estimate from the size of its record buffers.
- **Cost:** 25,000 sessions need a heap of 3.5 GiB, or 9 GiB with TLS. A gateway of 742 MiB takes 5,194.
- **Test:** `GatewayHeapTest.refusesConnectionsThatExceedTheirMemory`.
