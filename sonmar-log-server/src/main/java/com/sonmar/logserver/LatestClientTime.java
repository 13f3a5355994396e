package com.sonmar.logserver;

import java.util.concurrent.TimeUnit;

/**
 * The latest time that a client's clock has shown in a commit or a cut round. Cuts adopt it, so that {@code now()} does not precede that of
 * a write which they include. Followers have it from the cut rounds. It is confined to the event loop.
 */
final class LatestClientTime {
    /** A longer step backwards is the correction of a wrong clock. */
    private static final long MAX_STEP_MICROS = TimeUnit.MINUTES.toMicros(1);

    private long timeMicros;

    /** Returns the latest time, which is at least {@code clientMicros}. */
    long advanceTo(long clientMicros) {
        timeMicros = timeMicros - clientMicros > MAX_STEP_MICROS ? clientMicros : Math.max(timeMicros, clientMicros);
        return timeMicros;
    }
}
