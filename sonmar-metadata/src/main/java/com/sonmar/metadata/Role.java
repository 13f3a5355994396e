package com.sonmar.metadata;

import static com.google.common.base.Preconditions.checkArgument;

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
    OBJECT_STORE;

    /** Returns the name in configuration and output, such as {@code object-store}. */
    public String getLabel() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }

    public static Role parseLabel(String label) {
        List<String> labels = Arrays.stream(values()).map(Role::getLabel).toList();
        checkArgument(labels.contains(label), "expected one of %s", labels);
        return values()[labels.indexOf(label)];
    }
}
