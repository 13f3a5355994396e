package com.sonmar.gateway.schema;

import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The names of tables that uncommitted transactions have created. */
public final class StagingNames {
    private static final String PREFIX = "_sonmar_staging_";
    private static final Pattern NAME = Pattern.compile(PREFIX + "(\\d{1,18})_\\p{XDigit}+");

    /** After this time a staging table is taken to be left by a gateway that crashed. */
    private static final long MAX_AGE_MICROS = TimeUnit.DAYS.toMicros(1);

    private StagingNames() {}

    public static boolean isStagingName(String name) {
        return NAME.matcher(name).matches();
    }

    static String createName(long nowMicros) {
        return PREFIX + nowMicros + "_"
                + Long.toHexString(ThreadLocalRandom.current().nextLong());
    }

    static boolean isAbandoned(String name, long nowMicros) {
        Matcher matcher = NAME.matcher(name);
        return matcher.matches() && nowMicros - Long.parseLong(matcher.group(1)) > MAX_AGE_MICROS;
    }
}
