package com.sonmar.benchmark.chaos.fault;

import com.sonmar.benchmark.chaos.fault.Fault.Kind;
import com.sonmar.localcluster.NodeStatus;
import com.sonmar.metadata.Role;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;

/** Draws rounds of overlapping faults, on different roles and with at most one damaged disk. A seed fixes the sequence. */
final class FaultPlanner {
    private static final int CLUSTER_KILL_PERCENT = 5;
    private static final int MAX_FAULTS_PER_ROUND = 4;
    private static final int MAX_SHORT_DURATION_MILLIS = 3000;

    /** Above the default {@code metadata.session-timeout}, so that a paused node wakes up without its leases. */
    private static final Duration LONG_DURATION = Duration.ofSeconds(11);

    /** An element that is repeated in one of these lists is drawn more often. */
    private static final List<Role> ROLES = List.of(
            Role.LOG,
            Role.LOG,
            Role.LOG,
            Role.METADATA,
            Role.METADATA,
            Role.WORKER,
            Role.GATEWAY,
            Role.TIERING,
            Role.OBJECT_STORE);

    private static final List<Kind> REPLICA_KINDS =
            List.of(Kind.KILL, Kind.PAUSE, Kind.EMPTY_DISK, Kind.OLD_DISK, Kind.CORRUPT_DISK, Kind.KILL_ALL);
    private static final List<Kind> STATELESS_KINDS = List.of(
            Kind.KILL,
            Kind.KILL,
            Kind.KILL,
            Kind.PAUSE,
            Kind.PAUSE,
            Kind.PAUSE,
            Kind.EMPTY_DISK,
            Kind.OLD_DISK,
            Kind.CORRUPT_DISK,
            Kind.KILL_ALL);

    /** The object store stands in for a durable service, so its disk is never damaged. */
    private static final List<Kind> OBJECT_STORE_KINDS =
            List.of(Kind.KILL, Kind.PAUSE, Kind.SLOW_REQUESTS, Kind.FAILING_REQUESTS, Kind.ALL_REQUESTS_FAIL);

    private final List<NodeStatus> nodes;
    private final Random random;

    FaultPlanner(List<NodeStatus> nodes, long seed) {
        this.nodes = nodes;
        this.random = new Random(new SplittableRandom(seed).nextLong());
    }

    List<Fault> drawRound() {
        if (random.nextInt(100) < CLUSTER_KILL_PERCENT) {
            List<String> names = nodes.stream().map(NodeStatus::name).toList();
            return List.of(new Fault(Kind.KILL_ALL, null, names, Duration.ZERO, false, random.nextLong()));
        }
        int faultCount = 1 + random.nextInt(MAX_FAULTS_PER_ROUND);
        List<Fault> round = new ArrayList<>();
        while (round.size() < faultCount) {
            Fault fault = drawFault(pickOne(ROLES));
            if (round.stream()
                    .noneMatch(other -> other.role() == fault.role()
                            || (other.kind().isDiskDamage() && fault.kind().isDiskDamage()))) {
                round.add(fault);
            }
        }
        return round;
    }

    private Fault drawFault(Role role) {
        Kind kind = pickOne(
                switch (role) {
                    case LOG, METADATA -> REPLICA_KINDS;
                    case WORKER, SCANNER, GATEWAY, TIERING -> STATELESS_KINDS;
                    case OBJECT_STORE -> OBJECT_STORE_KINDS;
                });
        List<String> names = nodes.stream()
                .filter(node -> node.role() == role)
                .map(NodeStatus::name)
                .toList();
        boolean isRedundant = kind != Kind.KILL_ALL && role != Role.OBJECT_STORE;
        Duration duration = kind == Kind.PAUSE && random.nextInt(3) == 0
                ? LONG_DURATION
                : Duration.ofMillis(random.nextInt(MAX_SHORT_DURATION_MILLIS));
        return new Fault(
                kind,
                role,
                kind == Kind.KILL_ALL ? names : List.of(pickOne(names)),
                duration,
                isRedundant && random.nextBoolean(),
                random.nextLong());
    }

    private <T> T pickOne(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
