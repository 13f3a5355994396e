package com.sonmar.sql.binder;

import com.google.common.base.Splitter;
import com.google.common.io.Resources;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * The columns of the system tables in the releases that did not record them in the sources of a view or policy. Nothing here changes when a system
 * table gains a column.
 */
enum EarlierRelease {
    /** It stands for 0.1.0 too. */
    V0_2,
    V0_3,
    V0_4;

    /** Each line has a qualified name and its columns. */
    private static final Map<String, List<String>> COLUMNS_BY_TABLE = readColumns("system-columns-0.4.0.txt");

    private static final Map<String, EarlierRelease> FIRST_RELEASES_BY_COLUMN = Map.of(
            "sonmar.grants.table_dropped", V0_3,
            "sonmar.kafka_tasks.state", V0_4,
            "sonmar.kafka_tasks.checked", V0_4,
            "sonmar.query_statistics.groups_received", V0_4);

    List<String> listColumns(String systemName) {
        return COLUMNS_BY_TABLE.getOrDefault(systemName, List.of()).stream()
                .filter(column ->
                        compareTo(FIRST_RELEASES_BY_COLUMN.getOrDefault(systemName + "." + column, V0_2)) >= 0)
                .toList();
    }

    private static Map<String, List<String>> readColumns(String resourceName) {
        try {
            return Resources.readLines(
                            Resources.getResource(EarlierRelease.class, resourceName), StandardCharsets.UTF_8)
                    .stream()
                    .map(Splitter.on(' ')::splitToList)
                    .collect(Collectors.toUnmodifiableMap(List::getFirst, words -> words.subList(1, words.size())));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
