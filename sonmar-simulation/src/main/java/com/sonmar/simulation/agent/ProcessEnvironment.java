package com.sonmar.simulation.agent;

import java.time.Duration;
import java.time.Instant;
import java.util.random.RandomGenerator;

/** What a simulated process gets in place of the JVM's scheduler, clocks, randomness and network clients. */
public interface ProcessEnvironment {
    /** Returns the monotonic clock. */
    long getNanos();

    Instant getWallTime();

    RandomGenerator getRandom();

    /** Registers a new thread of this process. */
    void addThread(Thread thread);

    /** Runs {@code continuation} later, through {@link CarrierThread#runAs}. */
    void scheduleContinuation(Runnable continuation);

    /** Runs {@code task} after {@code delay}, unless the returned action has run before. */
    Runnable scheduleTimeout(Duration delay, Runnable task);

    /** Returns whether the current thread yields before it takes a lock. */
    boolean drawPreemption();

    /** Returns an {@code org.apache.zookeeper.ZooKeeper}. */
    Object createZooKeeperClient(int sessionTimeoutMillis, Object watcher);

    /** Returns a {@code software.amazon.awssdk.services.s3.S3Client}. */
    Object createS3Client();

    /** Returns a {@code software.amazon.awssdk.http.SdkHttpClient}. */
    Object createHttpClient();
}
