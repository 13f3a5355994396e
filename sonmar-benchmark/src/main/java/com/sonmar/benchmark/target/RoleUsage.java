package com.sonmar.benchmark.target;

import com.sonmar.benchmark.data.Micros;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The resource use of one role's processes, including those that exit or start between samples. Thread-safe. */
final class RoleUsage {
    private final Supplier<List<ProcessHandle>> runningProcesses;
    private final Map<ProcessHandle, Duration> cpuTimes = new HashMap<>();
    private final Map<ProcessHandle, LongSummaryStatistics> writtenBytes = new HashMap<>();
    private @Nullable CpuSample firstSample;
    private @Nullable CpuSample lastSample;
    private long sampleCount;
    private long waitingThreadSum;
    private long maxResidentKibibytes;

    private record CpuSample(long timeMicros, Duration cpuTime) {}

    /** {@code coreCount} is NaN with fewer than two samples. {@code waitingThreadCount} is the mean of the samples. */
    record Summary(
            int processCount,
            long exitedCount,
            double coreCount,
            double waitingThreadCount,
            long maxResidentKibibytes,
            long writtenBytes) {}

    RoleUsage(Supplier<List<ProcessHandle>> runningProcesses) {
        this.runningProcesses = runningProcesses;
    }

    /** Returns the CPU time since the processes started. One that has exited counts with its last reading. */
    synchronized Duration readCpuTime() {
        for (ProcessHandle process : runningProcesses.get()) {
            process.info().totalCpuDuration().ifPresent(cpuTime -> cpuTimes.put(process, cpuTime));
        }
        return cpuTimes.values().stream().reduce(Duration.ZERO, Duration::plus);
    }

    synchronized void takeSample() {
        lastSample = new CpuSample(Micros.readClock(), readCpuTime());
        if (firstSample == null) {
            firstSample = lastSample;
        }
        List<ProcessHandle> processes = runningProcesses.get();
        for (ProcessHandle process : processes) {
            long byteCount = ProcFiles.readWrittenBytes(process);
            if (process.isAlive()) {
                writtenBytes
                        .computeIfAbsent(process, _ -> new LongSummaryStatistics())
                        .accept(byteCount);
            }
        }
        sampleCount++;
        waitingThreadSum +=
                processes.stream().mapToLong(ProcFiles::countDiskWaitThreads).sum();
        maxResidentKibibytes = Math.max(
                maxResidentKibibytes,
                processes.stream().mapToLong(ProcFiles::readResidentKibibytes).sum());
    }

    synchronized Summary getSummary() {
        double coreCount = firstSample == null || lastSample == null
                ? Double.NaN
                : (double) Micros.fromDuration(lastSample.cpuTime.minus(firstSample.cpuTime))
                        / (lastSample.timeMicros - firstSample.timeMicros);
        return new Summary(
                cpuTimes.size(),
                cpuTimes.keySet().stream().filter(process -> !process.isAlive()).count(),
                coreCount,
                (double) waitingThreadSum / sampleCount,
                maxResidentKibibytes,
                writtenBytes.values().stream()
                        .mapToLong(samples -> samples.getMax() - samples.getMin())
                        .sum());
    }
}
