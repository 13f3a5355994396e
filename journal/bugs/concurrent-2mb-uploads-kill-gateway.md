# The retained bodies of uploads were in no memory account

- **Found by:** an independent tester, which is a model.
- **How it showed:** 500 concurrent uploads of 1.9 MB at 1 Mbit/s each ended a gateway of 742 MiB.
- **Cause:** An upload of up to 2 MiB allocated its whole `Content-Length` at once, to decode the body again after DDL. Admission does not count an upload that waits for its client.
- **Fix:** Retained bodies share 1/16 of the heap. Without room, an upload reads a fresh catalog and retains nothing, as a larger one does. All 500 uploads now succeed.
- **Cost:** One acquisition of the memory tree's lock for an upload above 16 KiB, and a cut round for one that finds no room. Throughput was not measured.
- **Test:** `UploadHeapTest.refusesOpenUploadsThatExceedTheirMemory`.
