package com.sonmar.simulation.environment;

import com.sonmar.logserver.wal.Disk;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Files in memory, each with the content that reads see and the content that survives a power loss. */
public final class SimulatedDisk implements Disk {
    private static final int SECTOR_BYTES = 64;

    private final Random random;
    private final Map<String, byte[]> cachedFiles = new TreeMap<>();
    private final Map<String, byte[]> durableFiles = new TreeMap<>();
    private long capacityBytes = Long.MAX_VALUE / 2;
    private long readByteCount;
    private @Nullable Runnable nextForceFault;

    public SimulatedDisk(Random random) {
        this.random = random;
    }

    public void setCapacityBytes(long byteCount) {
        capacityBytes = byteCount;
    }

    /** Makes the next force fail, after running {@code fault}; null cancels that. */
    public void setNextForceFault(@Nullable Runnable fault) {
        nextForceFault = fault;
    }

    /** Keeps a random subset of the sectors that were written and not forced. */
    public void losePower() {
        cachedFiles.forEach((name, cached) -> {
            byte[] durable = durableFiles.get(name);
            byte[] survivor = Arrays.copyOf(durable, random.nextInt(durable.length, cached.length + 1));
            double survivalRate = random.nextDouble();
            for (int offset = 0; offset < survivor.length; offset += SECTOR_BYTES) {
                if (random.nextDouble() < survivalRate) {
                    System.arraycopy(
                            cached, offset, survivor, offset, Math.min(SECTOR_BYTES, survivor.length - offset));
                }
            }
            durableFiles.put(name, survivor);
        });
        restoreSnapshot(takeSnapshot());
    }

    public Map<String, byte[]> takeSnapshot() {
        return new TreeMap<>(durableFiles);
    }

    public void restoreSnapshot(Map<String, byte[]> snapshot) {
        cachedFiles.clear();
        durableFiles.clear();
        cachedFiles.putAll(snapshot);
        durableFiles.putAll(snapshot);
    }

    /** Flips one bit in each file, with {@code probability}. */
    public void corruptFiles(double probability) {
        durableFiles.forEach((name, durable) -> {
            if (durable.length > 0 && random.nextDouble() < probability) {
                int offset = random.nextInt(durable.length);
                cachedFiles.put(name, flipBit(cachedFiles.get(name), offset));
                durableFiles.put(name, flipBit(durable, offset));
            }
        });
    }

    public static byte[] flipBit(byte[] content, int offset) {
        byte[] corrupt = content.clone();
        corrupt[offset] ^= 1;
        return corrupt;
    }

    public long getReadByteCount() {
        return readByteCount;
    }

    public long getUsedBytes() {
        return cachedFiles.values().stream()
                .mapToLong(content -> content.length)
                .sum();
    }

    @Override
    public List<String> listFiles() {
        return List.copyOf(cachedFiles.keySet());
    }

    @Override
    public void createFile(String name) {
        cachedFiles.putIfAbsent(name, new byte[0]);
        durableFiles.putIfAbsent(name, new byte[0]);
    }

    @Override
    public void deleteFile(String name) {
        cachedFiles.remove(name);
        durableFiles.remove(name);
    }

    @Override
    public long getFileBytes(String name) throws IOException {
        return getContent(name).length;
    }

    @Override
    public void read(String name, long offset, ByteBuffer target) throws IOException {
        byte[] content = getContent(name);
        if (offset + target.remaining() > content.length) {
            throw new EOFException(name);
        }
        readByteCount += target.remaining();
        target.put(content, (int) offset, target.remaining());
    }

    /** Copies the content on each write, so that snapshots can share arrays. */
    @Override
    public void write(String name, long offset, ByteBuffer source) throws IOException {
        byte[] content = getContent(name);
        int length = Math.max(content.length, (int) offset + source.remaining());
        if (length - content.length > getUsableBytes()) {
            throw new IOException("No space left on device");
        }
        byte[] changed = Arrays.copyOf(content, length);
        source.get(changed, (int) offset, source.remaining());
        cachedFiles.put(name, changed);
    }

    @Override
    public void force(String name) throws IOException {
        Runnable fault = nextForceFault;
        if (fault != null) {
            nextForceFault = null;
            fault.run();
            throw new IOException("simulated fsync failure");
        }
        durableFiles.put(name, getContent(name));
    }

    @Override
    public long getUsableBytes() {
        return Math.max(0, capacityBytes - getUsedBytes());
    }

    private byte[] getContent(String name) throws IOException {
        byte[] content = cachedFiles.get(name);
        if (content == null) {
            throw new NoSuchFileException(name);
        }
        return content;
    }
}
