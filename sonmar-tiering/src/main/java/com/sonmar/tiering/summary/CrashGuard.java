package com.sonmar.tiering.summary;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.primitives.Ints;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a restart from repeating optional work that has ended the process. A job has a file while it runs, which counts its starts.
 * One exit may have any cause, so a job is suspended after two in a row. Thread-safe.
 */
public final class CrashGuard implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(CrashGuard.class);
    private static final int MAX_START_COUNT = 2;
    private static final Duration SUSPENSION_PERIOD = Duration.ofDays(1);

    private final Path directory;
    private final Multiset<String> runningJobs = HashMultiset.create();

    public CrashGuard(Path directory) {
        this.directory = directory;
        try (Stream<Path> files = Files.list(Files.createDirectories(directory))) {
            for (Path file : files.toList()) {
                if (isExpired(file)) {
                    Files.delete(file);
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Returns whether the last two runs of {@code job}, a file name, have ended with their processes. */
    public synchronized boolean isSuspended(String job) {
        return !runningJobs.contains(job) && readStartCount(job) >= MAX_START_COUNT;
    }

    /** Runs {@code work}. Its end, also by an exception, lifts a suspension of {@code job}. */
    public <T> T runJob(String job, Supplier<T> work) {
        recordStart(job);
        try {
            return work.get();
        } finally {
            recordEnd(job);
        }
    }

    /** An orderly stop counts against no job. */
    @Override
    public synchronized void close() {
        List.copyOf(runningJobs).forEach(this::recordEnd);
    }

    /** The file outlasts the process without a sync. A full disk must not stop tiering, so a job may run without it. */
    private synchronized void recordStart(String job) {
        if (runningJobs.add(job, 1) == 0) {
            try {
                Files.writeString(directory.resolve(job), Integer.toString(readStartCount(job) + 1));
            } catch (IOException e) {
                LOGGER.warn("The start of job {} is not recorded: {}", job, e.toString());
            }
        }
    }

    private synchronized void recordEnd(String job) {
        if (runningJobs.remove(job, 1) == 1) {
            try {
                Files.deleteIfExists(directory.resolve(job));
            } catch (IOException e) {
                LOGGER.warn("The end of job {} is not recorded: {}", job, e.toString());
            }
        }
    }

    private int readStartCount(String job) {
        Path file = directory.resolve(job);
        try {
            return !Files.exists(file) || isExpired(file)
                    ? 0
                    : Objects.requireNonNullElse(Ints.tryParse(Files.readString(file)), 0);
        } catch (IOException e) {
            LOGGER.warn("The earlier starts of job {} are unknown: {}", job, e.toString());
            return 0;
        }
    }

    private static boolean isExpired(Path file) throws IOException {
        return Files.getLastModifiedTime(file)
                .toInstant()
                .plus(SUSPENSION_PERIOD)
                .isBefore(Instant.now());
    }
}
