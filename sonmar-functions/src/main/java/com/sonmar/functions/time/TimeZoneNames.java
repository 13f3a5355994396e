package com.sonmar.functions.time;

import com.sonmar.common.collect.MemoizedFunction;
import com.sonmar.common.error.SqlState;
import java.time.ZoneId;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Resolves IANA names, common abbreviations and POSIX specifications, whose offsets count westwards, in any letter case. */
final class TimeZoneNames {
    private static final Map<String, String> IANA_NAMES = ZoneId.getAvailableZoneIds().stream()
            .collect(Collectors.toUnmodifiableMap(name -> name.toUpperCase(Locale.ROOT), name -> name));
    private static final Map<String, SqlTimeZone> IANA_ZONES = new ConcurrentHashMap<>();
    /** The IANA names that the JDK omits. */
    private static final Set<String> FIXED_ZONE_NAMES = Set.of("EST", "MST", "HST");

    /** The IANA zones with daylight saving time whose names are also abbreviations. In an expression, a leading colon selects the zone. */
    private static final Set<String> AMBIGUOUS_NAMES = Set.of("CET", "EET", "MET", "WET");

    private static final Map<String, SqlTimeZone> ABBREVIATIONS = parseAbbreviations("""
            Z=0 ZULU=0 UT=0 UTC=0 UCT=0 GMT=0 WET=0 BST=1 CET=1 MET=1 MEZ=1 WAT=1 CEST=2 MEST=2 MESZ=2 EET=2 IST=2 \
            SAST=2 EEST=3 EAT=3 PKT=5 ICT=7 AWST=8 HKT=8 PHT=8 JST=9 KST=9 ACST=9.5 AEST=10 ACDT=10.5 AEDT=11 NZST=12 \
            NZDT=13 NDT=-2.5 ADT=-3 BRT=-3 NST=-3.5 AST=-4 EDT=-4 EST=-5 CDT=-5 CST=-6 MDT=-6 MST=-7 PDT=-7 PST=-8 \
            AKDT=-8 AKST=-9 HST=-10""");
    private static final Pattern POSIX =
            Pattern.compile("(?:[A-Z]*|<[^>]*>)([+-]?)(\\d{1,2})(?::([0-5]?\\d))?(?::([0-5]?\\d))?( *[A-Z<].*)?");
    private static final Pattern HOURS = Pattern.compile("[+-]?\\d{1,2}(?:\\.\\d{0,6})?");

    private static final int CACHED_SETTING_COUNT = 64;
    private static final Function<String, SqlTimeZone> SETTINGS =
            new MemoizedFunction<>(CACHED_SETTING_COUNT, TimeZoneNames::resolveSetting);

    private TimeZoneNames() {}

    static SqlTimeZone parseSetting(String name) {
        return SETTINGS.apply(name);
    }

    private static SqlTimeZone resolveSetting(String name) {
        String key = name.toUpperCase(Locale.ROOT);
        SqlTimeZone zone = FIXED_ZONE_NAMES.contains(key) ? ABBREVIATIONS.get(key) : findIanaZone(key);
        if (zone == null) {
            zone = HOURS.matcher(key).matches() ? createHourOffsetZone(key) : findPosixZone(key);
        }
        if (zone == null) {
            throw SqlState.INVALID_PARAMETER_VALUE.toException(
                    "invalid value for parameter \"TimeZone\": \"%s\"", name);
        }
        return zone;
    }

    static String toExpressionName(String name) {
        return AMBIGUOUS_NAMES.contains(name) ? ":" + name : name;
    }

    static @Nullable SqlTimeZone findInExpression(String name) {
        String key = name.toUpperCase(Locale.ROOT);
        if (key.startsWith(":")) {
            return findIanaZone(key.substring(1));
        }
        SqlTimeZone zone = ABBREVIATIONS.containsKey(key) ? ABBREVIATIONS.get(key) : findIanaZone(key);
        return zone != null ? zone : findPosixZone(key);
    }

    private static @Nullable SqlTimeZone findIanaZone(String key) {
        String name = IANA_NAMES.get(key);
        return name == null
                ? null
                : IANA_ZONES.computeIfAbsent(
                        name, _ -> new SqlTimeZone(name, ZoneId.of(name).getRules()));
    }

    /** A plain number of hours counts eastwards, and PostgreSQL shows it as a POSIX specification. */
    private static SqlTimeZone createHourOffsetZone(String hours) {
        int seconds = (int) (Double.parseDouble(hours) * 3600);
        StringBuilder offset = new StringBuilder();
        DateTimeText.appendOffset(offset, seconds);
        return SqlTimeZone.ofFixedOffset("<" + offset + ">" + (seconds < 0 ? "+" : "-") + offset.substring(1), seconds);
    }

    private static @Nullable SqlTimeZone findPosixZone(String key) {
        Matcher matcher = POSIX.matcher(key);
        if (!matcher.matches()) {
            return null;
        }
        if (matcher.group(5) != null) {
            throw SqlState.FEATURE_NOT_SUPPORTED.toException(
                    "POSIX time zone \"%s\" has daylight saving rules, which are not supported", key);
        }
        int seconds = 0;
        for (int group = 2; group <= 4; group++) {
            seconds = seconds * 60 + (matcher.group(group) == null ? 0 : Integer.parseInt(matcher.group(group)));
        }
        return SqlTimeZone.ofFixedOffset(key, matcher.group(1).equals("-") ? seconds : -seconds);
    }

    private static Map<String, SqlTimeZone> parseAbbreviations(String hoursEastByName) {
        return Stream.of(hoursEastByName.split(" "))
                .map(entry -> entry.split("="))
                .collect(Collectors.toUnmodifiableMap(
                        entry -> entry[0],
                        entry -> SqlTimeZone.ofFixedOffset(entry[0], (int) (Double.parseDouble(entry[1]) * 3600))));
    }
}
