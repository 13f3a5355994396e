package com.sonmar.localcluster;

import com.sonmar.metadata.Role;
import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Pattern;

/** The JVM options of each role. */
final class JvmOptions {
    private static final long MIB = 1 << 20;
    private static final long MIN_HEAP_MIB = 128;

    /** The rest is for off-heap memory, the page cache and clients. */
    private static final double HEAP_SHARE_OF_MEMORY = 0.55;

    /** Of a configured worker's off-heap budget to its heap. The rows that views read are off heap. */
    static final double WORKER_OFF_HEAP_RATIO = 1.4;

    /** A worker's heap and off-heap budget together leave a fifth of its host to the JVM's own memory and the page cache. */
    private static final double WORKER_HEAP_SHARE_OF_HOST = 0.79 / (1 + WORKER_OFF_HEAP_RATIO);

    /** A node with a host's memory trades some of it for fewer collections. */
    private static final int HOST_YOUNG_FACTOR = 2;

    private static final List<String> COMMON = List.of(
            "--enable-native-access=ALL-UNNAMED",
            "--add-modules=jdk.incubator.vector",
            "--add-opens=java.base/java.nio=ALL-UNNAMED",
            "--add-opens=jdk.httpserver/sun.net.httpserver=ALL-UNNAMED",
            "--sun-misc-unsafe-memory-access=allow",
            "-XX:+ExitOnOutOfMemoryError",
            "-XX:+UseCompactObjectHeaders",
            // With this estimate, C2 removes locks of shared objects. See journal/bugs/compiler-removes-locks.md.
            "-XX:-EstimateArgEscape",
            System.getProperty("os.name").equals("Linux") ? "-XX:+UseTransparentHugePages" : "-XX:-UseLargePages",
            // SpillableMemory requests collections to free off-heap segments.
            "-XX:+ExplicitGCInvokesConcurrent",
            "-Daws.disableEc2Metadata=true");

    /** Only C2 compiles the Vector API to SIMD instructions, and the small vector size selects the scalar loops. */
    static final List<String> C1_ONLY = List.of(
            "-XX:TieredStopAtLevel=1",
            "-XX:MaxVectorSize=16",
            "-Djava.lang.invoke.MethodHandle.CUSTOMIZE_THRESHOLD=-1");

    private static final String KERNEL_METHODS = "com.sonmar.common.batch.Simd*::";

    /**
     * A new process keeps C2 busy for a minute. Meanwhile a Vector API loop is about 100 times slower than compiled, and so is any loop
     * whose profile counters many threads update. See journal/cold-start.md.
     */
    private static final List<String> SHORT_COMPILER_QUEUE = List.of(
            // Smaller compilation units halve the compiler's work.
            "-XX:FreqInlineSize=100",
            "-XX:InlineSmallCode=800",
            // By default a backlog of C2 postpones the profiling of new methods, and with it their compilation.
            "-XX:Tier3DelayOn=100000",
            "-XX:CompileCommand=quiet",
            // A compilation for which a thread waits comes first in the queue.
            "-XX:CompileCommand=BackgroundCompilation," + KERNEL_METHODS + "*,false",
            "-XX:CompileCommand=CompileThresholdScaling," + KERNEL_METHODS + "*,0.1",
            "-XX:CompileCommand=dontinline," + KERNEL_METHODS + "*Prefix",
            "-XX:CompileCommand=dontinline," + KERNEL_METHODS + "unpackNear*",
            "-XX:CompileCommand=dontinline," + KERNEL_METHODS + "unpackLanes");

    private static final Pattern COLLECTOR_OPTION = Pattern.compile("-XX:\\+Use\\w+GC");

    private JvmOptions() {}

    /**
     * A role's share of the cluster's heap relative to other nodes, the most that it can use, and its tuning.
     *
     * @param maxYoungMib about a second of its allocation at 1M changes a second; see journal/resident-memory.md
     */
    private record Profile(int heapWeight, long maxHeapMib, long maxYoungMib, List<String> options) {}

    static List<String> createOptions(ClusterSpec cluster, Role role) {
        List<String> overrides = cluster.jvmOptions().getOrDefault(role, List.of());
        List<String> options = new ArrayList<>(COMMON);
        long heapMib = computeHeapMib(cluster, role);
        options.add("-Xmx" + heapMib + "m");
        boolean hasDefaultHeap = overrides.stream().noneMatch(option -> option.startsWith("-Xmx"));
        if (role == Role.WORKER && hasDefaultHeap) {
            // The rows that views read are off heap. A user's own heap size also limits those, as the JVM's default.
            options.add("-XX:MaxDirectMemorySize=" + heapMib * 7 / 4 + "m");
        }
        options.addAll(listRoleOptions(role));
        if (hasDefaultHeap && overrides.stream().noneMatch(COLLECTOR_OPTION.asMatchPredicate())) {
            options.addAll(limitYoungGeneration(
                    getProfile(role).maxYoungMib(), heapMib, "-XX:InitialHeapSize=" + heapMib + "m"));
        }
        int coreCount = Runtime.getRuntime().availableProcessors();
        if (cluster.isOversubscribed()) {
            // Full-size thread pools in every JVM would spend the cores on switching threads. Each role can still use
            // them all.
            long roleNodeCount =
                    cluster.nodes().stream().filter(node -> node.role() == role).count();
            options.add("-XX:ActiveProcessorCount=" + Math.max(2, coreCount / Math.max(1, roleNodeCount)));
            // After a restart, the other JVMs' compilers would starve scans and tiering of a much lower priority.
            options.addAll(List.of(
                    "-XX:JavaPriority1_To_OSPriority=2",
                    "-XX:JavaPriority2_To_OSPriority=2",
                    "-XX:JavaPriority5_To_OSPriority=0",
                    "-XX:JavaPriority9_To_OSPriority=0"));
            if (role == Role.TIERING) {
                options.addAll(List.of("-XX:JavaPriority5_To_OSPriority=2", "-XX:CompilerThreadPriority=2"));
            }
        }
        // The last value of an option wins, but the JVM refuses two collectors.
        if (overrides.stream().anyMatch(COLLECTOR_OPTION.asMatchPredicate())) {
            options.removeIf(COLLECTOR_OPTION.asMatchPredicate());
        }
        options.addAll(overrides);
        return options;
    }

    /** Returns the options for a node on a host of unknown size with {@code hostRoles}. */
    static List<String> createHostOptions(List<Role> hostRoles, Role role) {
        int totalWeight = hostRoles.stream()
                .mapToInt(other -> getProfile(other).heapWeight())
                .sum();
        Profile profile = getProfile(role);
        double heapShare = role == Role.WORKER ? WORKER_HEAP_SHARE_OF_HOST : HEAP_SHARE_OF_MEMORY;
        double heapPercent = 100 * heapShare * profile.heapWeight() / totalWeight;
        List<String> options = new ArrayList<>(COMMON);
        options.add(String.format(Locale.ROOT, "-XX:MaxRAMPercentage=%.3f", heapPercent));
        options.add("-XX:ErgoHeapSizeLimit=" + profile.maxHeapMib() + "m");
        options.addAll(listRoleOptions(role));
        options.addAll(limitYoungGeneration(
                HOST_YOUNG_FACTOR * profile.maxYoungMib(),
                profile.maxHeapMib(),
                String.format(Locale.ROOT, "-XX:InitialRAMPercentage=%.3f", heapPercent)));
        // The metadata role needs the optimizing compiler for TLS.
        options.add("-XX:TieredStopAtLevel=4");
        return options;
    }

    /** Returns the options of the JVMs that create a {@link ClassArchive}, whose object layout must be the nodes'. */
    static List<String> createTrainingOptions() {
        List<String> options = new ArrayList<>(COMMON);
        options.addAll(C1_ONLY);
        options.addAll(List.of("-Xmx2g", "-XX:+UseG1GC", "-XX:ActiveProcessorCount=4"));
        return options;
    }

    /**
     * Only the pages that a JVM has touched are resident. G1 takes young regions from the top of the committed heap, so they stay
     * the same pages only if all of it is committed from the start. A heap that G1 sizes itself also stays so small that it is collected
     * many times a second.
     */
    private static List<String> limitYoungGeneration(long maxYoungMib, long heapMib, String initialHeapOption) {
        return maxYoungMib >= heapMib / 2
                ? List.of()
                : List.of(initialHeapOption, "-XX:MaxHeapFreeRatio=100", "-XX:MaxNewSize=" + maxYoungMib + "m");
    }

    private static List<String> listRoleOptions(Role role) {
        List<String> options = new ArrayList<>(getProfile(role).options());
        if (role == Role.WORKER || role == Role.SCANNER || role == Role.GATEWAY || role == Role.TIERING) {
            options.addAll(SHORT_COMPILER_QUEUE);
        }
        return options;
    }

    private static long computeHeapMib(ClusterSpec cluster, Role role) {
        long memoryBytes =
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
        long heapBytes = Objects.requireNonNullElse(cluster.heapBytes(), (long) (memoryBytes * HEAP_SHARE_OF_MEMORY));
        int totalWeight = cluster.nodes().stream()
                .mapToInt(node -> getProfile(node.role()).heapWeight())
                .sum();
        Profile profile = getProfile(role);
        return Math.clamp(heapBytes / MIB * profile.heapWeight() / totalWeight, MIN_HEAP_MIB, profile.maxHeapMib());
    }

    private static Profile getProfile(Role role) {

        return switch (role) {
            case METADATA ->
                new Profile(1, 1024, 1024, List.of("-Xms32m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1"));
            case LOG ->
                new Profile(
                        4,
                        4096,
                        256,
                        List.of(
                                "-XX:+UseG1GC",
                                "-XX:MaxGCPauseMillis=20",
                                // Little survives, so further threads would only wait for each other.
                                "-XX:ParallelGCThreads=4",
                                // Cached entries outlive many collections, each of which would copy them.
                                "-XX:MaxTenuringThreshold=1"));

            case SCANNER -> new Profile(16, 31_744, 8192, List.of("-XX:+UseG1GC"));
            // The policy maps the low priority of scan threads to the operating system's.
            case WORKER ->
                new Profile(
                        16,
                        31_744,
                        2048,
                        List.of(
                                "-XX:+UseG1GC",
                                "-XX:MaxGCPauseMillis=30",
                                // What survives two collections lives for seconds, and a smaller young generation
                                // hardly shortens a pause.
                                "-XX:MaxTenuringThreshold=1",
                                "-XX:+UnlockExperimentalVMOptions",
                                "-XX:G1NewSizePercent=12",
                                "-XX:MaxHeapFreeRatio=100",
                                "-XX:ThreadPriorityPolicy=1",
                                "-XX:JavaPriority1_To_OSPriority=13",
                                "-XX:JavaPriority2_To_OSPriority=7",
                                // Its many threads would otherwise delay its own compiler, and the appends of its host.
                                "-XX:JavaPriority5_To_OSPriority=4"));
            // A heap that has shrunk while idle would be collected many times a second under load.
            case GATEWAY ->
                new Profile(
                        10,
                        16_384,
                        1024,
                        List.of(
                                "-XX:+UseG1GC",
                                // Its pauses do not depend on the young generation's size, which a lower goal would
                                // shrink.
                                "-XX:MaxGCPauseMillis=60",
                                "-XX:MaxTenuringThreshold=1",
                                "-XX:MaxHeapFreeRatio=100"));
            // Only tiering may lag, so it yields the cores to the other roles of its host.
            case TIERING ->
                new Profile(
                        10,
                        16_384,
                        1024,
                        List.of(
                                "-XX:+UseG1GC",
                                "-XX:ThreadPriorityPolicy=1",
                                "-XX:JavaPriority5_To_OSPriority=13",
                                // The collector's threads would otherwise take most cores from refreshes in each pause.
                                "-XX:JavaPriority9_To_OSPriority=13",
                                "-XX:CompilerThreadPriority=5"));
            // It serves mostly scans and tiering.
            case OBJECT_STORE ->
                new Profile(
                        2,
                        2048,
                        256,
                        List.of(
                                "-XX:+UseG1GC",
                                "-XX:MaxGCPauseMillis=20",
                                "-XX:ThreadPriorityPolicy=1",
                                "-XX:JavaPriority5_To_OSPriority=7",
                                "-XX:JavaPriority9_To_OSPriority=7"));
        };
    }
}
