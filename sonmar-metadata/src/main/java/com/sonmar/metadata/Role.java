package com.sonmar.metadata;

import static com.google.common.base.Preconditions.checkArgument;

import com.sonmar.common.error.SqlState;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;

/** What a node does. */
public enum Role {
    METADATA,
    LOG,
    WORKER,
    GATEWAY,
    TIERING,
    OBJECT_STORE,
    /** A worker of the scan pool: it reads the archive files of append-only tables, and holds no tail. */
    SCANNER;

    /** Returns the name in configuration and output, such as {@code object-store}. */
    public String getLabel() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }

    public static Role parseLabel(String label) {
        List<String> labels = Arrays.stream(values()).map(Role::getLabel).toList();
        checkArgument(labels.contains(label), "expected one of %s", labels);
        return values()[labels.indexOf(label)];
    }

    /** Returns whether a process of this role holds positions or catalog versions, which a restore invalidates. */
    public boolean hasLogState() {
        return this != METADATA && this != OBJECT_STORE;
    }

    /** Returns the fewest nodes of this role with which a cluster keeps its guarantees. */
    public int getMinNodeCount() {
        return switch (this) {
            case METADATA, LOG -> 3;
            case SCANNER -> 0;
            default -> 1;
        };
    }

    /** Throws SQLSTATE 0A000 if a cluster cannot gain or lose nodes of this role. */
    public void checkResizable() {
        if (this == METADATA) {
            throw SqlState.FEATURE_NOT_SUPPORTED.toException(
                    "metadata nodes cannot be added or drained: the quorum has three fixed addresses. To replace one, start an empty node at its address");
        }
        if (this == OBJECT_STORE) {
            throw SqlState.FEATURE_NOT_SUPPORTED.toException(
                    "object-store nodes cannot be added or drained: their number determines which one holds each object");
        }
    }
}
