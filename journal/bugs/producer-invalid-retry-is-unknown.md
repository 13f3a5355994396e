# An invalid event in a retried batch ended the producer

- **Found by:** a tester, which is a model, twice under node faults.
- **How it showed:** A batch lost its reply, and its retry was refused for an invalid event. All of its events were `UNKNOWN`, and the producer failed all later ones.
- **Cause:** A refusal says nothing about an earlier attempt, which may have met another table definition, or may still run.
- **Fix:** The producer then sends an empty batch with the same idempotency key. If the gateway accepts it, no earlier attempt has written or can write, so the batch is split as usual. Otherwise it stays `UNKNOWN`.
- **Limit:** A table that replaced another under its name knew none of its keys, so the first attempt could be in the former table. That was [fixed later](rotation-duplicates-batch-after-lost-reply.md).
- **Cost:** One more request for such a batch.
- **Test:** `EventProducerTest.anInvalidEventFailsAloneAfterLostReplies`. `aWrittenEventWhoseRetryIsRefusedIsNotInvalid` guards the other outcome.
