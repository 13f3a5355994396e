# A busy gateway that looks dead

## Problem

In a cold start at 3M changes a second over TLS, gateways with 4 cores missed one health check of 1 s, because it ran on a virtual thread behind all queries.
The benchmark's balancer canceled every pending request and reconnected. The logins then saturated the gateways, which reached 20,000 open files, and no write was acknowledged for 40 s.

## Options

| Part | Option | Verdict |
| --- | --- | --- |
| Health check | Read every request's headers on a platform thread, and hand all but `/health` to a virtual thread | Built and dropped. The JDK's server forgets a broken connection only if the handler throws on the server's own task, so each aborted response would leak one. |
| | Run a whole request on a platform thread while virtual threads queue | Chosen. Nothing changes on a gateway that keeps up, and writes overtake queries too. |
| Logins | A permit for the whole login | Rejected: a few silent clients would keep all others out for a minute. |
| | A permit for at most 500 ms, taken by the accepting thread | Chosen. 4 cores admit at least 256 logins a second, and the others wait in the kernel's backlog. |
| Balancer | Leave after two consecutive failures | Rejected: a paused gateway would hold its queries for over 2 s. |
| | A late check counts only if the gateway has answered nothing else for 750 ms | Chosen. Failed requests also share one check, where each had made its own. |

Against two stub servers, the balancer moved no request from one whose health check hung, left a paused one after 1,035 ms, and lost no request to a killed one.

## Writes during a later storm

In a later cold start at 3M changes a second, no gateway left service, but writes fell 55 s behind. In one gateway's profile of that minute, logins took 15 of 113 core-seconds, the compiler 29 and writes 9, against 20 in the next minute.
**46% of the writes' samples were on virtual threads,** since the executor tested the queue only at the instant of a request. Such a write queues again after each read of its body, and also while it holds one of the two
cores that admission gives to writes. Requests now stay on platform threads for 5 s after any backlog. The effect of this change alone was not measured.

The next run had that change, and its writes still fell 88 s behind. Four gateways recovered after 25 s. One stayed saturated for 100 s, while clients that had timed out logged in again, up to 9,700 sessions.
Logins took 21% of a profiled gateway's CPU time in the first 25 s, and 6% in the next minute; the compiler took a fifth throughout. While virtual threads queue, a gateway now admits 25 logins a second for each core,
which is about 5% of it. This removes only a part of the overload, and its effect alone was not measured either.
