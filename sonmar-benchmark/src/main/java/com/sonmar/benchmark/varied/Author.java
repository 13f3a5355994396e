package com.sonmar.benchmark.varied;

import com.sonmar.benchmark.data.Micros;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The conventions that all panels of one dashboard definition share. */
record Author(
        Scope scope,
        ZoneId timeZone,
        boolean usesLiterals,
        LiteralFormat literalFormat,
        String nowFunction,
        String factAlias,
        boolean usesLowerCase,
        boolean usesOrdinals) {
    private static final Pattern STYLED_TOKEN = Pattern.compile("'[^']*'|\\b[A-Z]+\\b|\\bf\\b");
    private static final DateTimeFormatter LOCAL_FORMAT =
            DateTimeFormatter.ofPattern("uuuu-MM-dd HH:mm:ss.SSS", Locale.ROOT);

    enum LiteralFormat {
        ISO_INSTANT,
        LOCAL_WITH_OFFSET,
        AT_TIME_ZONE,
        EPOCH
    }

    static Author drawAuthor(long seed, Scope scope) {
        Choices choices = new Choices(seed);
        return new Author(
                scope,
                ZoneId.of(choices.drawText(
                        "UTC",
                        "America/New_York",
                        "America/New_York",
                        "America/Chicago",
                        "America/Los_Angeles",
                        "Europe/London",
                        "Asia/Kolkata")),
                choices.drawBoolean(50),
                choices.drawElement(List.of(LiteralFormat.values())),
                choices.drawText("now()", "now()", "CURRENT_TIMESTAMP"),
                choices.drawText("f", "e", "t", "src", "\"Facts\""),
                choices.drawBoolean(35),
                choices.drawBoolean(60));
    }

    /** Returns an expression for the current time, which is {@code timeMicros} on the client. */
    String writeNow(long timeMicros) {
        return usesLiterals ? writeTimestamp(Micros.toInstant(timeMicros)) : nowFunction;
    }

    String writeTimestamp(Instant time) {
        return switch (literalFormat) {
            case ISO_INSTANT -> "timestamptz '" + time + "'";
            case LOCAL_WITH_OFFSET ->
                "'" + LOCAL_FORMAT.format(time.atZone(timeZone))
                        + time.atZone(timeZone).getOffset() + "'::timestamptz";
            case AT_TIME_ZONE ->
                "(timestamp '" + LOCAL_FORMAT.format(time.atOffset(ZoneOffset.UTC)) + "' AT TIME ZONE 'UTC')";
            case EPOCH -> "to_timestamp(" + BigDecimal.valueOf(time.toEpochMilli(), 3) + ")";
        };
    }

    String writeZone() {
        return "'" + timeZone + "'";
    }

    String writeLocalTime(String timestamp) {
        return "(" + timestamp + " AT TIME ZONE " + writeZone() + ")";
    }

    /** Rewrites {@code sql}, which has upper-case keywords and the alias {@code f}, with this author's case and alias. */
    String applyStyle(String sql) {
        return STYLED_TOKEN.matcher(sql).replaceAll(match -> Matcher.quoteReplacement(styleToken(match.group())));
    }

    private String styleToken(String token) {
        if (token.equals("f")) {
            return factAlias;
        }
        return usesLowerCase && !token.startsWith("'") ? token.toLowerCase(Locale.ROOT) : token;
    }
}
