package com.sonmar.benchmark.chaos.fault;

import com.sonmar.metadata.Role;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * One planned fault.
 *
 * @param nodeNames the nodes that it affects, which all have {@code role} unless the whole cluster is killed
 * @param minDuration how long it lasts at least
 * @param requiresService whether it lasts until the remaining nodes have served every type of write and read
 */
public record Fault(
        Kind kind,
        @Nullable Role role,
        List<String> nodeNames,
        Duration minDuration,
        boolean requiresService,
        long seed) {
    /** What happens to the nodes. */
    public enum Kind {
        KILL,
        PAUSE,
        EMPTY_DISK,
        OLD_DISK,
        CORRUPT_DISK,
        KILL_ALL,
        SLOW_REQUESTS,
        /** Half of the failures are errors, and half are lost replies. */
        FAILING_REQUESTS,
        ALL_REQUESTS_FAIL;

        boolean isDiskDamage() {
            return this == EMPTY_DISK || this == OLD_DISK || this == CORRUPT_DISK;
        }
    }

    /** Returns the role and the kind, by which figures are grouped. */
    public String getLabel() {
        return (role == null ? "cluster" : role.getLabel()) + " "
                + kind.name().toLowerCase(Locale.ROOT).replace('_', '-');
    }

    @Override
    public String toString() {
        return "%s%s for %d ms%s"
                .formatted(
                        getLabel(),
                        nodeNames.size() == 1 ? " " + nodeNames : "",
                        minDuration.toMillis(),
                        requiresService ? " and until served" : "");
    }
}
