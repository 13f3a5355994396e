package com.sonmar.common.memory;

import com.sonmar.common.codec.Checksums;
import com.sonmar.common.error.LocalDiskException;
import com.sonmar.common.error.SqlState;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.ref.Cleaner;
import java.lang.ref.Reference;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A range of a spill file, which is freed at the latest once this object is unreachable. The checksum of each page stays in memory, so a read also
 * detects a lost write, after which the file has the range's earlier content. Callers order the accesses to each page.
 */
final class SpillExtent {
    static final int PAGE_BYTES = 4096;

    private static final Cleaner CLEANER = Cleaner.create();

    /** The checksum of a page that has not been written, and reads as zeros. */
    private static final int UNWRITTEN = 0;

    private final RandomAccessFile file;
    private final long fileOffset;
    private final long byteCount;
    private final int[] checksums;
    private final SpillFiles files;
    private final Cleaner.Cleanable release;

    /** Null if the extent is droppable. */
    private final @Nullable SpillOwner owner;

    private volatile boolean isReleased;

    SpillExtent(
            RandomAccessFile file,
            long fileOffset,
            long byteCount,
            SpillFiles files,
            @Nullable SpillOwner owner,
            Runnable release) {
        this.file = file;
        this.fileOffset = fileOffset;
        this.byteCount = byteCount;
        this.files = files;
        this.owner = owner;
        checksums = new int[Math.toIntExact(Math.ceilDiv(byteCount, PAGE_BYTES))];
        this.release = CLEANER.register(this, release);
    }

    static long roundUpToPages(long byteCount) {
        return Math.ceilDiv(byteCount, PAGE_BYTES) * PAGE_BYTES;
    }

    /** Returns a verified copy of the bytes from {@code start} to {@code end} of an extent that was written as a whole. */
    ByteBuffer readRange(int start, int end) {
        int firstPage = start / PAGE_BYTES;
        int endPage = Math.ceilDiv(end, PAGE_BYTES);
        byte[] pages = new byte[countBytes(firstPage, endPage)];
        readPages(firstPage, endPage, pages);
        return ByteBuffer.wrap(pages).slice(start % PAGE_BYTES, end - start);
    }

    /** Frees the range now. No write is running, and later reads fail. */
    void releaseRange() {
        isReleased = true;
        release.clean();
    }

    boolean isReleased() {
        return isReleased;
    }

    /** Returns the size of the pages from {@code firstPage} to {@code endPage}. The extent's last page may be partial. */
    private int countBytes(int firstPage, int endPage) {
        return Math.toIntExact(Math.min(byteCount, (long) endPage * PAGE_BYTES) - (long) firstPage * PAGE_BYTES);
    }

    /** Writes the pages from {@code firstPage} to {@code endPage}, which start at index 0 of {@code bytes}. */
    void writePages(int firstPage, int endPage, byte[] bytes) {
        for (int page = firstPage; page < endPage; page++) {
            checksums[page] = computeChecksum(bytes, firstPage, page);
        }
        try (var _ = DiskOperations.PROCESS.startOperation()) {
            synchronized (file) {
                file.seek(fileOffset + (long) firstPage * PAGE_BYTES);
                file.write(bytes, 0, countBytes(firstPage, endPage));
            }
        } catch (IOException e) {
            files.recordFailure(e);
            throw new LocalDiskException(
                    SqlState.INSUFFICIENT_RESOURCES,
                    "cannot spill " + countBytes(firstPage, endPage) + " bytes: " + e,
                    e);
        } finally {
            Reference.reachabilityFence(this);
        }
    }

    /** Reads and verifies the pages of one call of {@link #writePages}, some of them, or one unwritten page. */
    void readPages(int firstPage, int endPage, byte[] bytes) {
        if (checksums[firstPage] == UNWRITTEN) {
            Arrays.fill(bytes, (byte) 0);
            return;
        }
        try (var _ = DiskOperations.PROCESS.startOperation()) {
            synchronized (file) {
                if (isReleased) {
                    throw toReadFailure(new IOException("the range was dropped"));
                }
                file.seek(fileOffset + (long) firstPage * PAGE_BYTES);
                file.readFully(bytes, 0, countBytes(firstPage, endPage));
            }
            for (int page = firstPage; page < endPage; page++) {
                if (checksums[page] != computeChecksum(bytes, firstPage, page)) {
                    throw new IOException(
                            "the page at offset " + (fileOffset + (long) page * PAGE_BYTES) + " has a wrong checksum");
                }
            }
        } catch (IOException e) {
            files.recordFailure(e);
            reportLoss();
            throw toReadFailure(e);
        } finally {
            Reference.reachabilityFence(this);
        }
    }

    /** Tells the owner that the extent no longer has its content. */
    void reportLoss() {
        if (owner == null) {
            releaseRange();
        } else {
            owner.reportLoss();
        }
    }

    private static LocalDiskException toReadFailure(IOException cause) {
        return new LocalDiskException(SqlState.IO_ERROR, "cannot read a spill file: " + cause, cause);
    }

    private int computeChecksum(byte[] bytes, int firstPage, int page) {
        int checksum = Checksums.computeCrc32c(bytes, (page - firstPage) * PAGE_BYTES, countBytes(page, page + 1));
        return checksum == UNWRITTEN ? ~UNWRITTEN : checksum;
    }
}
