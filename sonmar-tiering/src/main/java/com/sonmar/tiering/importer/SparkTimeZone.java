package com.sonmar.tiering.importer;

import com.google.common.base.Splitter;
import com.google.common.io.Resources;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.time.DateTimeException;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/**
 * The UTC offsets, in seconds, with which Spark converts a time before 1900. They are built into Spark, and differ from the JDK's.
 *
 * @param firstVersion earlier versions of Spark may use other offsets
 * @param prolepticOffsets by the stored epoch second from which each applies. Spark converts an earlier time with its JVM's rules.
 */
record SparkTimeZone(String firstVersion, int hybridOffset, NavigableMap<Long, Integer> prolepticOffsets) {
    private static final Map<String, SparkTimeZone> ZONES_BY_NAME = readZones();

    /** Returns nothing if the offsets of {@code name} in {@code sparkVersion} are unknown. */
    static Optional<SparkTimeZone> findZone(String name, String sparkVersion) {
        return findFixedZone(name)
                .or(() -> Optional.ofNullable(ZONES_BY_NAME.get(name))
                        .filter(zone -> sparkVersion.compareTo(zone.firstVersion) >= 0));
    }

    private static Optional<SparkTimeZone> findFixedZone(String name) {
        try {
            return ZoneId.of(name).normalized() instanceof ZoneOffset offset
                    ? Optional.of(new SparkTimeZone(
                            "",
                            offset.getTotalSeconds(),
                            new TreeMap<>(Map.of(Long.MIN_VALUE, offset.getTotalSeconds()))))
                    : Optional.empty();
        } catch (DateTimeException e) {
            return Optional.empty();
        }
    }

    private static Map<String, SparkTimeZone> readZones() {
        Map<String, SparkTimeZone> zonesByName = new HashMap<>();
        try {
            for (String line : Resources.readLines(
                    Resources.getResource(SparkTimeZone.class, "spark-time-zones.txt"), StandardCharsets.UTF_8)) {
                if (!line.startsWith("#")) {
                    List<String> fields = Splitter.on(' ').splitToList(line);
                    NavigableMap<Long, Integer> offsets = new TreeMap<>();
                    Splitter.on(',')
                            .withKeyValueSeparator(':')
                            .split(fields.get(3))
                            .forEach((second, offset) -> offsets.put(Long.valueOf(second), Integer.valueOf(offset)));
                    SparkTimeZone zone = new SparkTimeZone(fields.get(1), Integer.parseInt(fields.get(2)), offsets);
                    Splitter.on(',').split(fields.getFirst()).forEach(name -> zonesByName.put(name, zone));
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return zonesByName;
    }
}
