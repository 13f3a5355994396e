package com.sonmar.functions.time;

import com.sonmar.common.type.TypeKind;
import com.sonmar.functions.numeric.Numerics;

/** Parses {@code YYYY-MM-DD[{T| }HH:MM:SS[.ffffff][Z|{+|-}HH[:MM]]]} without allocating. */
public final class IsoTimestampParser {
    /** The result for any other input, valid or not; {@link DateTimeParser} then decides. */
    public static final long NO_MATCH = Long.MIN_VALUE;

    private static final int DATE_LENGTH = 10;
    private static final int TIMESTAMP_LENGTH = 19;

    private IsoTimestampParser() {}

    /** Returns the value of {@code kind}, a date, timestamp or timestamptz, in {@code data[start, end)}. */
    public static long parse(TypeKind kind, byte[] data, int start, int end, SqlTimeZone zone) {
        if (end - start < DATE_LENGTH || data[start + 4] != '-' || data[start + 7] != '-') {
            return NO_MATCH;
        }
        int century = parsePair(data, start);
        int yearOfCentury = parsePair(data, start + 2);
        int year = century * 100 + yearOfCentury;
        int month = parsePair(data, start + 5);
        int dayOfMonth = parsePair(data, start + 8);
        if ((century | yearOfCentury) <= 0 || !Dates.isValidDate(year, month, dayOfMonth)) {
            return NO_MATCH;
        }
        long day = Dates.toDay(year, month, dayOfMonth);
        if (kind == TypeKind.DATE) {
            return end - start == DATE_LENGTH ? day : NO_MATCH;
        }
        if (end - start < TIMESTAMP_LENGTH
                || (data[start + 10] != 'T' && data[start + 10] != ' ')
                || data[start + 13] != ':'
                || data[start + 16] != ':') {
            return NO_MATCH;
        }
        int hour = parsePair(data, start + 11);
        int minute = parsePair(data, start + 14);
        int second = parsePair(data, start + 17);
        if ((hour | minute | second) < 0 || hour > 23 || minute > 59 || second > 59) {
            return NO_MATCH;
        }
        long local = day * Dates.MICROS_PER_DAY + (hour * 3600 + minute * 60 + second) * Dates.MICROS_PER_SECOND;
        int index = start + TIMESTAMP_LENGTH;
        if (index < end && data[index] == '.') {
            int fractionStart = ++index;
            long fraction = 0;
            for (; index < end && index < fractionStart + 9 && data[index] >= '0' && data[index] <= '9'; index++) {
                fraction = fraction * 10 + data[index] - '0';
            }
            long nanos = fraction * Numerics.getPowerOfTen(9 - (index - fractionStart));
            local += nanos % 1000 == 0 ? nanos / 1000 : (long) Math.rint(nanos / 1e9 * 1e6);
        }
        if (index == end) {
            return kind == TypeKind.TIMESTAMP ? local : zone.toUtc(local);
        }
        long offset = parseOffset(data, index, end);
        if (offset == NO_MATCH) {
            return NO_MATCH;
        }
        return kind == TypeKind.TIMESTAMP ? local : local - offset;
    }

    private static long parseOffset(byte[] data, int start, int end) {
        int length = end - start;
        if (length == 1 && data[start] == 'Z') {
            return 0;
        }
        if ((length != 3 && (length != 6 || data[start + 3] != ':')) || (data[start] != '+' && data[start] != '-')) {
            return NO_MATCH;
        }
        int hours = parsePair(data, start + 1);
        int minutes = length == 3 ? 0 : parsePair(data, start + 4);
        if ((hours | minutes) < 0 || hours > 15 || minutes > 59) {
            return NO_MATCH;
        }
        return (hours * 60 + minutes) * (data[start] == '+' ? Dates.MICROS_PER_MINUTE : -Dates.MICROS_PER_MINUTE);
    }

    /** Returns the value of two digits, or -1. */
    private static int parsePair(byte[] data, int index) {
        int tens = data[index] - '0';
        int ones = data[index + 1] - '0';
        return (tens | ones) < 0 || tens > 9 || ones > 9 ? -1 : tens * 10 + ones;
    }
}
