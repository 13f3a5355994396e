package com.sonmar.archive.erasure;

import com.sonmar.archive.ArchiveFile;
import com.sonmar.archive.IntegerRange;
import com.sonmar.archive.LogCoverage;
import com.sonmar.archive.StoredColumns;
import com.sonmar.common.schema.HiddenColumn;
import com.sonmar.common.schema.TableDefinition;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.roaringbitmap.RoaringBitmap;
import org.roaringbitmap.longlong.LongIterator;
import org.roaringbitmap.longlong.Roaring64Bitmap;

/** Rows by their {@link HiddenColumn#ROW_IDENTITY}. One thread adds them all before any thread reads them. */
public final class RowIdentities implements RowSelection {
    /** A time slot of a timestamp is about one second. */
    private static final int TIMESTAMP_SLOT_BITS = 20;

    private static final long MAX_SLOT = (1L << Integer.SIZE) - 1;

    private final Roaring64Bitmap identities = new Roaring64Bitmap();
    private final RoaringBitmap timeSlots = new RoaringBitmap();
    private final int slotBits;

    /** By bucket, the exclusive end of the rows' offsets. */
    private final Map<Integer, Long> endOffsets = new HashMap<>();

    private long rowCount;
    private long minTime = Long.MAX_VALUE;
    private long maxTime = Long.MIN_VALUE;

    public RowIdentities(TableDefinition table) {
        slotBits = table.timeColumn() != null && StoredColumns.getTimeUnitsPerDay(table) == 1 ? 0 : TIMESTAMP_SLOT_BITS;
    }

    /** Returns false if the row was added before. {@code time} is {@code Long.MIN_VALUE} for NULL. */
    public boolean addRow(long identity, long time) {
        if (identities.contains(identity)) {
            return false;
        }
        identities.addLong(identity);
        timeSlots.add((int) toSlot(time));
        minTime = Math.min(minTime, time);
        maxTime = Math.max(maxTime, time);
        if (identity >= 0) {
            endOffsets.merge(HiddenColumn.getBucket(identity), HiddenColumn.getOffset(identity) + 1, Math::max);
        }
        rowCount++;
        return true;
    }

    /** Adds the rows of {@code other}, none of which this set has. */
    public void addRows(RowIdentities other) {
        other.identities.forEach(identities::addLong);
        timeSlots.or(other.timeSlots);
        minTime = Math.min(minTime, other.minTime);
        maxTime = Math.max(maxTime, other.maxTime);
        other.endOffsets.forEach((bucket, end) -> endOffsets.merge(bucket, end, Math::max));
        rowCount += other.rowCount;
    }

    public LongIterator iterateIdentities() {
        return identities.getLongIterator();
    }

    /** Takes time in proportion to the size. */
    public long measureSizeInBytes() {
        return identities.getLongSizeInBytes() + timeSlots.getLongSizeInBytes();
    }

    @Override
    public long getRowCount() {
        return rowCount;
    }

    @Override
    public boolean isArchived(LogCoverage coverage) {
        return endOffsets.entrySet().stream().allMatch(end -> end.getValue() <= coverage.offsets()[end.getKey()]);
    }

    @Override
    public Optional<IntegerRange> findTimeBounds() {
        return minTime == Long.MIN_VALUE ? Optional.empty() : Optional.of(new IntegerRange(minTime, maxTime));
    }

    @Override
    public boolean overlapsTimes(long min, long max) {
        return min <= max && timeSlots.intersects(toSlot(min), toSlot(max) + 1);
    }

    @Override
    public boolean containsFile(ArchiveFile file) {
        return false;
    }

    @Override
    public boolean containsRow(long identity, long time) {
        return timeSlots.contains((int) toSlot(time)) && identities.contains(identity);
    }

    /** The slots cover 1970 to 2112 for a timestamp. The first and the last also stand for all times beyond. */
    private long toSlot(long time) {
        return Math.clamp(time >> slotBits, 0, MAX_SLOT);
    }
}
