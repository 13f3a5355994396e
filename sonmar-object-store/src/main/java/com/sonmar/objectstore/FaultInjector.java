package com.sonmar.objectstore;

import com.sonmar.common.settings.Settings;
import java.time.Duration;
import java.util.Random;
import java.util.random.RandomGenerator;

/** Draws the delay and the failure of each request. */
public final class FaultInjector {
    private static final double LATENCY_SIGMA = 0.25;
    private static final double TAIL_PROBABILITY = 0.01;
    private static final double MIN_TAIL_FACTOR = 3;
    private static final double MAX_TAIL_FACTOR = 10;

    private final RandomGenerator random;
    private volatile Faults faults;

    enum Failure {
        NONE,
        /** An error reply; the request has no effect. */
        ERROR,
        /** The request takes effect, and the connection closes without a reply. */
        LOST_REPLY
    }

    public FaultInjector(Settings settings) {
        this(settings, new Random());
    }

    public FaultInjector(Settings settings, Random random) {
        this.random = random;
        this.faults = Faults.fromSettings(settings);
    }

    public Faults getFaults() {
        return faults;
    }

    public void setFaults(Faults faults) {
        this.faults = faults;
    }

    Duration drawLatency() {
        double factor = random.nextDouble() < TAIL_PROBABILITY
                ? random.nextDouble(MIN_TAIL_FACTOR, MAX_TAIL_FACTOR)
                : Math.exp(random.nextGaussian(0, LATENCY_SIGMA));
        return Duration.ofNanos((long) (faults.latency().toNanos() * factor));
    }

    Failure drawFailure() {
        if (random.nextDouble() >= faults.failureRate()) {
            return Failure.NONE;
        }
        return random.nextBoolean() ? Failure.ERROR : Failure.LOST_REPLY;
    }
}
