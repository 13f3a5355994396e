# A client that stalled in a large message blocked all other large messages

- **Found by:** a developer, which is a model. It was the open point of [concurrent inserts](concurrent-inserts-kill-gateway.md), whose fix caused it.
- **How it showed:** While a client had sent a part of a 30 MiB message, a statement of 5 MB on another connection waited 2 minutes and got `53200`.
- **Cause:** A message reserves its memory before it is read, and a read has no timeout.
- **Fix:** `StallWatchdog` closes the connection of a message that receives no byte for 15 to 30 s while another one waits for memory. It covers SQL and `POST /v1/query`.
  A tester, which is a model, found that this missed a client that had first waited for memory: its read was blocked on the lock of the disconnect check,
  and ignored the interrupt. That lock is now interruptible.
- **Rejected:** A timeout for every large message, which would disconnect a slow client that delays nobody.
- **Later:** A client that kept sending a few bytes kept its reservation. A transfer now also ends once others have waited at four checks in a row, which is 45 to 60 s (`StallWatchdogTest`).
  That disconnects an honest client whose message takes longer while others wait.
- **Cost:** A virtual thread for each message above 64 KiB.
- **Test:** `GatewayHeapTest.disconnectsStalledClientsForWhichOthersWait`; `ReadAheadInputStreamTest`.
