package com.sonmar.testing.refresh;

import java.time.Instant;

/** A change of a time zone's UTC offset. */
enum ClockChange {
    HOUR_BACK("America/New_York", "2024-11-03T06:00:00Z"),
    HOUR_FORWARD("Europe/Berlin", "2024-03-31T01:00:00Z"),
    HALF_HOUR_BACK("Australia/Lord_Howe", "2024-04-06T15:00:00Z"),
    BACK_AT_MIDNIGHT("America/Sao_Paulo", "2018-02-18T02:00:00Z"),
    MIDNIGHT_SKIPPED("America/Havana", "2024-03-10T05:00:00Z"),
    /** From 00:01 to 23:01, so that the local date decreases. */
    DATE_BACK("America/St_Johns", "2010-11-07T02:31:00Z");

    private final String timeZone;
    private final Instant instant;

    ClockChange(String timeZone, String instant) {
        this.timeZone = timeZone;
        this.instant = Instant.parse(instant);
    }

    String getTimeZone() {
        return timeZone;
    }

    Instant getInstant() {
        return instant;
    }
}
