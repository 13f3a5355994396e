# Refusing excess queries

## Problem

The [admission queue](overload.md) refuses nothing. At five times the query rate the backlog grew until clients timed out, and the cluster
worked for clients that had gone. A driver's Terminate message hid the end of its connection, and HTTP connections were not watched.

## Options

| Option | Verdict |
| --- | --- |
| Refuse whenever latency stays high, as CoDel does | Not built: a cold start and the backlog of a failover look the same, and must have no errors. |
| A fixed limit on running queries | Not built: wallboards send thousands on one tick. |
| Refuse if latency is high and the mean rate since it rose is 2.5 to 30 times the earlier one, or else after a minute | Chosen. An outage's backlog does not raise that mean, and a cold start has no earlier rate. |

A refusal precedes parsing, because a driver's Parse message already costs a cut and a plan. Only shapes that have been fast are refused, so
a closed loop of analysts still waits. The JDK's HTTP server does not report a closed connection. Writing to it would fix the status too
early, so `DisconnectWatcher` reaches its channel by reflection.

## Figures

`bench overload --scenario queries --scale 0.001 --change-rate 10000 --query-rate 400 --workers 1 --analysts 0`: one run each, on 8 cores of a
busy machine whose load differed between them.

| | Capacity, queries/s | Served | Added panels that timed out | Refused | Normal panels from 10 s after |
| --- | --- | --- | --- | --- | --- |
| Before | 873 | 62% | 32,224 | 0 | Median 1.8 s, 137 failed |
| After | 1,236 | 94% | 0 | 19,993, median 9 ms, p99 3.1 s | Median 27 ms, none failed |

The slow refusals are probably those of the first seconds, while the backlog from before the detection drains and thousands of connections open.
Refusals do not prefer the clients that were there first.

## Refusals beside an idle cluster

Two benchmark runs had panels refused while the workers were mostly idle and few queries were pending. A simulation shows one way to get there. The limit on running queries follows
Little's law, and so the mean latency, and the overloaded state ends only when the refusals do. If every fourth query waits 2 s for one node after a surge, those fill the limit, and the
refusals had not ended after 30 s although the median was 5 ms.

Counting a query for 250 ms instead of 1 s was rejected: a cluster that serves under 500 queries a second would then never drain its backlog. The limit now doubles after each second with refusals and a median below a quarter of
`gateway.overload-latency`, and returns to normal at a median above half. In the simulation the refusals end within 5 s. Whether this was the cause in those runs is not confirmed.

## The backlog of a restart

When all workers restarted, the gateway refused the whole backlog after 20 to 35 s: 10,928 panels within 5 s in one run, before any had timed out. Both rules assumed that an outage's backlog is visible at the gateway.
Most of it waits in the clients, for a connection.

| Rule | What it saw | Now |
| --- | --- | --- |
| Late shapes | With full pools, each answer causes one arrival. A few key lookups a second thus looked like a saturated cluster, and not like an outage. | A second counts only if it also answers a tenth of the rate before the backlog. |
| Surges | The queries that had waited in the clients were answered fast, which ended the congestion. The next slow second then had three times the normal rate. | The mean rate continues while a higher rate repays the outage's deficit. |

The causes follow from the code and the runs' error messages, and `LoadShedderTest` reproduces both. A cluster that abruptly falls below a tenth of its rate, and stays there, is now left to the rule that waits for a minute.
[The runs](saved-views.md#what-a-restart-of-all-workers-waits-for) have fewer failures, but a longer backlog.
