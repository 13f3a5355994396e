package com.sonmar.common.concurrent;

import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Background loops that only an interrupt ends. */
public final class Loops {
    private static final Logger LOGGER = LoggerFactory.getLogger(Loops.class);

    private Loops() {}

    /** Runs {@code step} now and after each {@code interval}, and logs its failures under {@code name}. */
    public static void repeatUntilInterrupted(String name, Duration interval, Runnable step) {
        try {
            while (true) {
                runStep(name, step);
                Thread.sleep(interval);
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    private static void runStep(String name, Runnable step) {
        try {
            step.run();
        } catch (RuntimeException | Error e) {
            if (e instanceof SonmarException expected && expected.getState() != SqlState.INTERNAL_ERROR) {
                LOGGER.debug("{} failed: {}", name, e.getMessage());
            } else {
                LOGGER.error("{} failed", name, e);
            }
        }
    }
}
