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
