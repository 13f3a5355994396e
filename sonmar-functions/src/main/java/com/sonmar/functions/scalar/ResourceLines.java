package com.sonmar.functions.scalar;

import com.google.common.io.Resources;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.Set;

/** Reads word lists that are packaged beside a class. */
public final class ResourceLines {
    private ResourceLines() {}

    public static Set<String> read(Class<?> owner, String name) {
        try {
            return Set.copyOf(Resources.readLines(Resources.getResource(owner, name), StandardCharsets.UTF_8));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
