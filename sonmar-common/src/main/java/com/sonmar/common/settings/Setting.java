package com.sonmar.common.settings;

import static com.google.common.base.Preconditions.checkArgument;

import java.time.Duration;
import java.util.Map;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A typed setting, declared once as a constant of the module that reads it. */
public record Setting<T>(String key, String defaultText, String help, Function<String, T> parser) {
    private static final Pattern QUANTITY = Pattern.compile("(\\d{1,12})\\s*([A-Za-z]*)");
    private static final Map<String, Long> MILLIS_BY_UNIT =
            Map.of("ms", 1L, "s", 1000L, "m", 60_000L, "h", 3_600_000L, "d", 86_400_000L);
    private static final Map<String, Long> BYTES_BY_UNIT =
            Map.of("B", 1L, "KiB", 1L << 10, "MiB", 1L << 20, "GiB", 1L << 30);

    public static Setting<String> ofText(String key, String defaultText, String help) {
        return new Setting<>(key, defaultText, help, text -> text);
    }

    public static Setting<Integer> ofInteger(String key, int defaultValue, int min, int max, String help) {
        return new Setting<>(key, Integer.toString(defaultValue), help, text -> {
            int value = Integer.parseInt(text);
            checkArgument(value >= min && value <= max, "expected an integer from %s to %s", min, max);
            return value;
        });
    }

    public static Setting<Double> ofFraction(String key, double defaultValue, String help) {
        return ofRatio(key, defaultValue, 1, help);
    }

    public static Setting<Double> ofRatio(String key, double defaultValue, int max, String help) {
        return new Setting<>(key, Double.toString(defaultValue), help, text -> {
            double value = Double.parseDouble(text);
            checkArgument(value >= 0 && value <= max, "expected a number from 0 to %s", max);
            return value;
        });
    }

    public static Setting<Duration> ofDuration(String key, String defaultText, String help) {
        return new Setting<>(key, defaultText, help, Setting::parseDuration);
    }

    public static Setting<Long> ofByteSize(String key, String defaultText, String help) {
        return new Setting<>(key, defaultText, help, Setting::parseByteSize);
    }

    /** Parses text such as {@code 512KiB} or {@code 2GiB}. */
    public static long parseByteSize(String text) {
        return parseQuantity(text, BYTES_BY_UNIT);
    }

    /** Parses text such as {@code 250ms}, {@code 30s}, {@code 2m}, {@code 1h} or {@code 7d}. */
    public static Duration parseDuration(String text) {
        return Duration.ofMillis(parseQuantity(text, MILLIS_BY_UNIT));
    }

    private static long parseQuantity(String text, Map<String, Long> units) {
        if (text.equals("0")) {
            return 0;
        }
        Matcher matcher = QUANTITY.matcher(text);
        Long unit = matcher.matches() ? units.get(matcher.group(2)) : null;
        if (unit == null) {
            throw new IllegalArgumentException(
                    "expected a whole number and one of the units " + new TreeSet<>(units.keySet()));
        }
        return Math.multiplyExact(Long.parseLong(matcher.group(1)), unit);
    }
}
