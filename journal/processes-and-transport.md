# Node processes and their transport

Figures are from a 32-core AMD EPYC with 125 GiB, shared with other builds (load average 13 to 25), so differences under
2x are noise.

## RPC

Each peer gets one lazily opened TCP connection, because the log relies on the order of requests.

- **Framing.** Netty's `LengthFieldBasedFrameDecoder` cumulates, which copies a large frame as its buffer grows, and
  the payload must then be copied again into an array for the CBOR decoder. `FrameDecoder` fills the final array directly.
- **Dead connections.** Closing a connection on any timeout would fail a 40-second fragment because of one hedged
  request. Never closing it leaves TCP's retransmission backoff in charge after a partition. So a timeout sends a ping,
  and only 5 s without any input closes the connection.
- **No remote cancellation.** A handler may return a future that other requests share, such as a duplicate append's, so
  the transport never cancels one.

One client thread and one connection on loopback, closed loop, three runs of 1.5 s in one JVM (the first is cold):

| Request | In flight | Runs |
| --- | --- | --- |
| 100 B | 1 | 663, 2,983, 3,228 calls/s |
| 100 B | 256 | 130,000, 334,000, 176,000 calls/s |
| 128 KiB | 16 | 1,147, 1,331, 961 MB/s |

A single call wakes four threads, and on the loaded machine that took 0.3 ms. It has not been profiled on an idle one.

## The cost of a call

Six transports in one JVM each called the other five at once, as a view's owner does, with handlers on virtual threads. The JVM had five Xeon cores of a busy machine. Figures are CPU time of both ends, in three periods of 2 s.

| Transport | 4 KB and a reply of 500 B, µs | A reply of 120 KB, µs, in two runs | CPU seconds of the warm-up, with the JIT compiler |
| --- | --- | --- | --- |
| No TLS | 133, 123, 128 | | 16 |
| The JDK's TLS | 162, 187, 188 | 516 to 532, 508 to 576 | 24 to 27 |
| BoringSSL, which ZooKeeper already brings (chosen) | 163, 142, 148 | 442 to 469, 365 to 445 | 17 to 19 |
| That, and Netty's native epoll transport | 175, 167, 168 | | 17 |

Epoll gained nothing. We had also expected much from a write on the calling thread. But waking the I/O thread and its share of `epoll_wait` are about a tenth of the samples, or 2% of a worker at full size, and such a write would have to bypass Netty's TLS handler. It was not built.

**Five calls thus cost three times a refresh's budget of 0.25 ms,** before any work. Only fewer calls would change that. A pair of workers exchanges 200 requests a second, so halving their messages takes a delay of 10 ms.

`TaskGroup` used a monitor. Its new threads spun on that while their submitter started them, which was 0.5% of a worker and 1% of a gateway, and a notified virtual thread resumes through one more platform thread.
With a lock, and the start outside it, three tasks of 30 µs take 145 to 186 µs of CPU instead of 179 to 256, and their median latency is 119 to 130 µs instead of 147 to 192 (six periods each, on the same cores).

A gateway's young collection at 1,600 queries/s and 150,000 changes/s copied about 4 MB, and paused it for 10 to 43 ms on 9 saturated cores. No allocation site had over 5% of the garbage in a run at 600 queries/s, so we found none worth removing.

## Finding a cluster's processes

A pid file alone can name a foreign process after pid reuse, and `ProcessHandle.isAlive` is true for a zombie, which a
container without an init process keeps forever. So a process counts as a node only if its command line names the node's
configuration file. The JDK reads only the first 4 KiB of a command line, so the class path is passed in the environment.

Shutdown hooks do not run on SIGKILL, so the nodes of tests, the demo and benchmarks exit when their standard input ends.

## Start-up time

Three metadata nodes, three log nodes and one object store, until all are healthy:

| Cores | Options | Time | CPU per process |
| --- | --- | --- | --- |
| 32 | default | 5.0, 5.7 s | 3.5 to 5.7 s |
| 2 | default | 17.7, 14.6 s | 3.1 to 5.9 s |
| 2 | a static CDS archive of the 8,000 to 9,000 classes that a node loads | 9.4 s (one run) | 1.8 to 3.1 s |

The default cluster of 11 nodes took 10.4 s on 32 cores and 26.2 s on 2, at a load average of up to 45.

The archive was adopted only [later](jvm-warm-up.md). It needs a training run for the class list and 7.8 s to dump after every rebuild, which is
more than one start saves. It would pay in a packaged release, where it is built once; `--jvm-option
ROLE=-XX:SharedArchiveFile=FILE` uses one.
