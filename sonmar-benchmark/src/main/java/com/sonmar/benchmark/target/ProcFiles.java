package com.sonmar.benchmark.target;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Reads Linux's {@code /proc}. A value is 0 on another system, and for a process or thread that has exited. */
final class ProcFiles {
    private static final Pattern RESIDENT_SIZE = Pattern.compile("VmRSS:\\s+(\\d+) kB");
    private static final Pattern STALL_TIME = Pattern.compile("some .* total=(\\d+)");
    private static final Pattern WRITTEN_BYTES = Pattern.compile("\nwrite_bytes: (\\d+)");

    private ProcFiles() {}

    static long readResidentKibibytes(ProcessHandle process) {
        return readNumber(getDirectory(process).resolve("status"), RESIDENT_SIZE);
    }

    /** Returns the size of the file pages that the process has modified, whether or not they have reached the disk. */
    static long readWrittenBytes(ProcessHandle process) {
        return readNumber(getDirectory(process).resolve("io"), WRITTEN_BYTES);
    }

    /** Returns the time since boot in which at least one thread of the machine waited for a disk. */
    static long readIoStallMicros() {
        return readNumber(Path.of("/proc/pressure/io"), STALL_TIME);
    }

    /** Counts the threads in state {@code D}, which wait for a disk or, less often, for a lock of the kernel. */
    static long countDiskWaitThreads(ProcessHandle process) {
        try (Stream<Path> threads = Files.list(getDirectory(process).resolve("task"))) {
            return threads.map(thread -> readText(thread.resolve("stat")))
                    .filter(stat -> stat.startsWith(") D", stat.lastIndexOf(')')))
                    .count();
        } catch (IOException | UncheckedIOException _) {
            return 0;
        }
    }

    private static Path getDirectory(ProcessHandle process) {
        return Path.of("/proc", Long.toString(process.pid()));
    }

    private static long readNumber(Path file, Pattern pattern) {
        Matcher matcher = pattern.matcher(readText(file));
        return matcher.find() ? Long.parseLong(matcher.group(1)) : 0;
    }

    private static String readText(Path file) {
        try {
            return Files.readString(file, StandardCharsets.ISO_8859_1);
        } catch (IOException _) {
            return "";
        }
    }
}
