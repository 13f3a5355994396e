package com.sonmar.common.memory;

import com.google.common.base.Suppliers;
import com.google.common.math.LongMath;
import com.google.common.primitives.Longs;
import com.sonmar.common.memory.SpillableBytes.Placement;
import com.sonmar.common.settings.Settings;
import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.foreign.MemorySegment;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Allocates off-heap arrays: native memory up to a budget, and temporary files up to a limit, whose content is verified at each read. An
 * array is freed by the garbage collector, so a reader can never see it disappear. See journal/spill-files.md. Thread-safe.
 */
public final class SpillableMemory {
    /** A quota applies once this part of the budget cannot be evicted. */
    private static final double CONTENDED_FRACTION = 0.6;

    private final NativeMemory nativeMemory;
    private final SpillFiles files;
    private final Supplier<SpillPageCache> pageCache;
    private final Quota quota;
    private final SpillOwner owner;

    /** Limits the native memory of the arrays that cannot be evicted. */
    private record Quota(long limitBytes, AtomicLong usedBytes) {}

    public SpillableMemory(long budgetBytes, Path spillDirectory) {
        this(budgetBytes, spillDirectory, Long.MAX_VALUE);
    }

    public SpillableMemory(long budgetBytes, Path spillDirectory, long spillLimitBytes) {
        nativeMemory = new NativeMemory(budgetBytes);
        files = new SpillFiles(spillDirectory, spillLimitBytes, nativeMemory::requestCollection);
        pageCache = Suppliers.memoize(SpillPageCache::new);
        quota = new Quota(budgetBytes, new AtomicLong());
        owner = new SpillOwner(() -> {});
    }

    private SpillableMemory(SpillableMemory shared, Quota quota, SpillOwner owner) {
        nativeMemory = shared.nativeMemory;
        files = shared.files;
        pageCache = shared.pageCache;
        this.quota = quota;
        this.owner = owner;
    }

    /** {@code dataDirectory} exists. */
    public static SpillableMemory create(Settings settings, Path dataDirectory) {
        long directLimit = Long.parseLong(ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
                .getVMOption("MaxDirectMemorySize")
                .getValue());
        long limitBytes = directLimit == 0 ? HeapLimit.DEFAULT_DIRECT_MEMORY.getBytes() : directLimit;
        return new SpillableMemory(
                (long) (limitBytes * settings.get(MemorySettings.OFF_HEAP_FRACTION)),
                dataDirectory.resolve("spill"),
                Longs.min(
                        settings.get(MemorySettings.SPILL_LIMIT),
                        dataDirectory.toFile().getTotalSpace() / 2,
                        HeapLimit.SPILL_CHECKSUMS.getBytes() / Integer.BYTES * SpillExtent.PAGE_BYTES));
    }

    /**
     * Returns an allocator for a new owner, with the same memory and files. If one of its arrays that is not droppable has lost its
     * content, {@code listener} runs, and the owner computes its state again. It may run on any thread and repeatedly, and must not block.
     */
    public SpillableMemory withLossListener(Runnable listener) {
        return new SpillableMemory(this, quota, new SpillOwner(listener));
    }

    /**
     * Returns an allocator whose arrays that cannot be evicted go to files beyond {@code fraction} of the budget, unless the memory
     * has little other use.
     */
    public SpillableMemory withQuota(double fraction) {
        return new SpillableMemory(this, new Quota((long) (fraction * getBudgetBytes()), new AtomicLong()), owner);
    }

    public long getBudgetBytes() {
        return nativeMemory.getBudgetBytes();
    }

    /** Returns the budget plus the limit of the files. */
    public long getCapacityBytes() {
        return LongMath.saturatedAdd(getBudgetBytes(), files.getLimitBytes());
    }

    /** Returns an array of zeros, which is never evicted. If it finds no room, it returns from its file once it is in use and there is some. */
    public SpillableLongs allocateLongs(long length) {
        long byteCount = length * Long.BYTES;
        MemorySegment segment = tryAllocateSegment(byteCount);
        if (segment != null) {
            return new SpillableLongs(segment.fill((byte) 0));
        }
        nativeMemory.requestCollectionIfDue(byteCount);
        return new SpillableLongs(
                new SpilledLongs(files.allocateExtent(byteCount, owner), pageCache.get(), this, length), length);
    }

    /** Returns a copy of the first {@code byteCount} of {@code bytes}. */
    public SpillableBytes copyBytes(byte[] bytes, int byteCount, Placement placement) {
        SpillableBytes resident = switch (placement) {
            case MEMORY ->
                tryAllocateBuffer(byteCount) instanceof ByteBuffer buffer
                        ? new SpillableBytes(buffer.put(0, bytes, 0, byteCount), placement, this)
                        : null;
            case EVICTABLE, DROPPABLE ->
                nativeMemory.tryAllocateEvictable(
                        byteCount, buffer -> new SpillableBytes(buffer.put(0, bytes, 0, byteCount), placement, this));
            case FILE -> null;
        };
        return resident != null
                ? resident
                : new SpillableBytes(writeToFile(bytes, byteCount, placement), byteCount, placement, this);
    }

    /**
     * Throws {@link com.sonmar.common.error.LocalDiskException} if this owner has taken its share of the files. One that checks before it
     * grows stays intact, and leaves room for smaller ones.
     */
    public void checkSpillShare() {
        files.checkShare(owner);
    }

    /** Returns false if a read or write of a spill file hangs, or if one has failed and the disk fails a test now too. It may block. */
    public boolean probeDisk() {
        return files.probeDisk();
    }

    /** Returns whether a read or write of a spill file hangs, or has failed since the last successful {@link #probeDisk}. */
    public boolean isDiskSuspect() {
        return files.isDiskSuspect();
    }

    public long getNativeBytes() {
        return nativeMemory.getPool().getUsedBytes();
    }

    /** Returns the native memory that other owners have and that cannot be evicted, including what awaits collection. */
    public long getOtherOwnersBytes() {
        return nativeMemory.getUnevictableBytes() - owner.unevictableBytes().get();
    }

    /** Returns {@link #getNativeBytes} with the free space that is still resident. */
    public long getResidentBytes() {
        return nativeMemory.getPool().getResidentBytes();
    }

    /** Returns the disk space of the spill files. */
    public long getSpilledBytes() {
        return files.getFileBytes();
    }

    /** Returns null only for droppable bytes, instead of failing. */
    @Nullable
    SpillExtent writeToFile(byte[] bytes, int byteCount, Placement placement) {
        nativeMemory.requestCollectionIfDue(byteCount);
        return placement == Placement.DROPPABLE
                ? files.tryWriteDroppable(bytes, byteCount)
                : files.writeExtent(bytes, byteCount, owner);
    }

    void reportLoss() {
        owner.reportLoss();
    }

    @Nullable
    ByteBuffer tryAllocateBuffer(int byteCount) {
        return tryAllocateSegment(byteCount) instanceof MemorySegment segment ? segment.asByteBuffer() : null;
    }

    /** Returns an uninitialized segment that cannot be evicted, or null if there is no room. */
    @Nullable
    MemorySegment tryAllocateSegment(long byteCount) {
        if (byteCount == 0) {
            return MemorySegment.NULL;
        }
        AtomicLong usedBytes = quota.usedBytes;
        AtomicLong ownerBytes = owner.unevictableBytes();
        Runnable release = () -> {
            usedBytes.addAndGet(-byteCount);
            ownerBytes.addAndGet(-byteCount);
        };
        ownerBytes.addAndGet(byteCount);
        MemorySegment segment = usedBytes.addAndGet(byteCount) <= quota.limitBytes
                        || nativeMemory.getUnevictableBytes() + byteCount <= CONTENDED_FRACTION * getBudgetBytes()
                ? nativeMemory.tryAllocate(byteCount, release)
                : null;
        if (segment == null) {
            release.run();
        }
        return segment;
    }
}
