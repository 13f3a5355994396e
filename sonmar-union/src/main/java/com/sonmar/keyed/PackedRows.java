package com.sonmar.keyed;

import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import com.sonmar.common.batch.ArrayPool;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.BinaryVector;
import com.sonmar.common.batch.BytesVector;
import com.sonmar.common.batch.ColumnBlocks;
import com.sonmar.common.batch.DictionaryBuilder;
import com.sonmar.common.batch.DictionaryVector;
import com.sonmar.common.batch.EncodedColumn;
import com.sonmar.common.batch.LongSummary;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.batch.VectorBuilder;
import com.sonmar.common.memory.SpillableLongs;
import com.sonmar.common.memory.SpillableMemory;
import com.sonmar.common.schema.Column;
import com.sonmar.common.type.ByteString;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Representation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The narrow columns of a row group, bit-packed off heap row by row. All of them together cost a read of one row a single cache miss.
 * Narrow are integers, and text with a few short values. Immutable.
 */
public final class PackedRows implements KeyIndex {
    private static final int MAX_ENTRY_COUNT = 64;
    private static final int MAX_ENTRY_BYTES = 32;
    private static final int FIELD_BYTES = 128;

    /** Row groups share equal dictionaries, which therefore stay in the CPU's cache. */
    private static final Interner<List<ByteString>> DICTIONARIES = Interners.newWeakInterner();

    private final Map<Column, Field> fieldsByColumn = new HashMap<>();
    private final long sizeInBytes;

    /**
     * A narrow column, and how a row stores it: a null flag if it has NULLs, and then the distance from the least value.
     *
     * @param range of the values, or of their indexes in {@code dictionary}
     */
    record Source(
            Column column,
            ColumnBlocks blocks,
            LongSummary range,
            @Nullable List<ByteString> dictionary) {
        int getValueBitCount() {
            return range.min() > range.max() ? 0 : BitWords.countBits(range.max() - range.min());
        }

        int getBitCount() {
            return getValueBitCount() + (range.hasNulls() ? 1 : 0);
        }
    }

    PackedRows(List<Source> sources, int rowCount, SpillableMemory memory) {
        int rowBitCount = sources.stream().mapToInt(Source::getBitCount).sum();
        // A read loads the word after a field's first one.
        SpillableLongs words = memory.allocateLongs((long) rowCount * rowBitCount / Long.SIZE + 2);
        long[] blockWords = new long[Math.min(rowCount, Batch.TARGET_ROW_COUNT) * rowBitCount / Long.SIZE + 2];
        ArrayPool pool = ArrayPool.createRecycling();
        for (int firstRow = 0; firstRow < rowCount; firstRow += Batch.TARGET_ROW_COUNT) {
            Arrays.fill(blockWords, 0);
            int firstBit = 0;
            for (Source source : sources) {
                LongVector values = readBlock(source, firstRow, rowCount, pool);
                packValues(values, source, firstBit, rowBitCount, blockWords);
                firstBit += source.getBitCount();
            }
            long firstWord = (long) firstRow * rowBitCount / Long.SIZE;
            long wordCount = Math.min(blockWords.length, words.getLength() - firstWord);
            for (int word = 0; word < wordCount; word++) {
                words.setLong(firstWord + word, blockWords[word]);
            }
        }
        long byteCount = words.getSizeInBytes();
        int firstBit = 0;
        for (Source source : sources) {
            fieldsByColumn.put(source.column, new Field(words, rowBitCount, firstBit, source));
            firstBit += source.getBitCount();
            byteCount +=
                    FIELD_BYTES + (source.dictionary == null ? 0 : 2L * MAX_ENTRY_BYTES * source.dictionary.size());
        }
        sizeInBytes = byteCount;
    }

    /** Returns null unless the {@code rowCount} values of {@code blocks}, which has their exact summaries, are narrow. */
    static @Nullable Source describeColumn(Column column, ColumnBlocks blocks, int rowCount) {
        if (column.type().getRepresentation() != Representation.LONG) {
            return column.type().getRepresentation() == Representation.BYTES
                    ? describeText(column, blocks, rowCount)
                    : null;
        }
        LongSummary range = new LongSummary(Long.MAX_VALUE, Long.MIN_VALUE, false);
        for (int block = 0; block < Math.ceilDiv(rowCount, Batch.TARGET_ROW_COUNT); block++) {
            LongSummary summary = blocks.getSummary(block);
            range = new LongSummary(
                    Math.min(range.min(), summary.min()),
                    Math.max(range.max(), summary.max()),
                    range.hasNulls() || summary.hasNulls());
        }
        return new Source(column, blocks, range, null);
    }

    @Nullable
    Field findField(Column column) {
        return fieldsByColumn.get(column);
    }

    /** Returns the columns, for a copy that has further ones. */
    List<Source> listSources() {
        List<Source> sources = new ArrayList<>();
        fieldsByColumn.forEach(
                (column, field) -> sources.add(new Source(column, field, field.range, field.dictionary)));
        return sources;
    }

    @Override
    public long getSizeInBytes() {
        return sizeInBytes;
    }

    /** One column of the rows. */
    public static final class Field implements ColumnBlocks {
        private final SpillableLongs words;
        private final int rowBitCount;
        private final boolean hasNulls;

        /** The offset of the value in a row. The null flag precedes it. */
        private final int valueBit;

        private final int valueBitCount;
        private final long base;
        private final LongSummary range;
        private final @Nullable List<ByteString> dictionary;

        private Field(SpillableLongs words, int rowBitCount, int firstBit, Source source) {
            this.words = words;
            this.rowBitCount = rowBitCount;
            range = source.range;
            dictionary = source.dictionary;
            hasNulls = range.hasNulls();
            valueBit = firstBit + (hasNulls ? 1 : 0);
            valueBitCount = source.getValueBitCount();
            base = range.min();
        }

        @Override
        public EncodedColumn getBlock(int block, int rowCount) {
            return new Block(this, block * Batch.TARGET_ROW_COUNT);
        }

        private void appendRow(int row, VectorBuilder output) {
            long bit = (long) row * rowBitCount + valueBit;
            if (hasNulls && BitWords.getBits(words, bit - 1, 1) != 0) {
                output.appendNull();
            } else if (dictionary == null) {
                output.appendLong(base + BitWords.getBits(words, bit, valueBitCount));
            } else {
                output.appendObject(dictionary.get((int) BitWords.getBits(words, bit, valueBitCount)));
            }
        }
    }

    private record Block(Field field, int firstRow) implements EncodedColumn {
        @Override
        public Vector decodeRows(int @Nullable [] rows, int count, ArrayPool pool) {
            VectorBuilder values = VectorBuilder.createWithDictionary(
                    field.dictionary == null ? DataType.BIGINT : DataType.TEXT, count);
            for (int index = 0; index < count; index++) {
                field.appendRow(firstRow + (rows == null ? index : rows[index]), values);
            }
            return values.build();
        }

        @Override
        public boolean tryAppendRows(int[] rows, int count, VectorBuilder output) {
            for (int index = 0; index < count; index++) {
                field.appendRow(firstRow + rows[index], output);
            }
            return true;
        }
    }

    private static @Nullable Source describeText(Column column, ColumnBlocks blocks, int rowCount) {
        DictionaryBuilder entries = new DictionaryBuilder(MAX_ENTRY_COUNT);
        ArrayPool pool = ArrayPool.createRecycling();
        boolean hasNulls = false;
        for (int firstRow = 0; firstRow < rowCount; firstRow += Batch.TARGET_ROW_COUNT) {
            BinaryVector values = (BinaryVector) decodeBlock(blocks, firstRow, rowCount, pool);
            if (addEntries(values, entries) == null) {
                return null;
            }
            hasNulls |= values.nulls() != null;
        }
        BytesVector distinct = entries.build();
        List<ByteString> dictionary = IntStream.range(0, distinct.size())
                .mapToObj(entry -> (ByteString) Objects.requireNonNull(distinct.getObject(entry)))
                .sorted()
                .toList();
        return new Source(
                column, blocks, new LongSummary(0, dictionary.size() - 1L, hasNulls), DICTIONARIES.intern(dictionary));
    }

    /** Returns the index in {@code entries} of each dictionary entry of {@code values}, or of each row if it has none. Returns null unless they are narrow. */
    private static int @Nullable [] addEntries(BinaryVector values, DictionaryBuilder entries) {
        BinaryVector added = values instanceof DictionaryVector encoded ? encoded.dictionary() : values;
        int[] indexes = new int[added.size()];
        for (int entry = 0; entry < indexes.length; entry++) {
            if (!added.isNull(entry)) {
                indexes[entry] = added.getEnd(entry) - added.getStart(entry) > MAX_ENTRY_BYTES
                        ? DictionaryBuilder.FULL
                        : entries.findOrAddEntry(added.data(), added.getStart(entry), added.getEnd(entry));
                if (indexes[entry] == DictionaryBuilder.FULL) {
                    return null;
                }
            }
        }
        return indexes;
    }

    /** Returns the values of the block that starts at {@code firstRow}, or their indexes in the dictionary of {@code source}. */
    private static LongVector readBlock(Source source, int firstRow, int rowCount, ArrayPool pool) {
        Vector values = decodeBlock(source.blocks, firstRow, rowCount, pool);
        if (source.dictionary == null) {
            return (LongVector) values;
        }
        DictionaryBuilder entries = new DictionaryBuilder(MAX_ENTRY_COUNT);
        source.dictionary.forEach(entry -> entries.findOrAddEntry(entry.bytes(), 0, entry.bytes().length));
        int[] newIndexes = Objects.requireNonNull(addEntries((BinaryVector) values, entries));
        int[] oldIndexes = values instanceof DictionaryVector encoded ? encoded.indexes() : null;
        long[] indexes = pool.takeLongs(values.size());
        for (int row = 0; row < values.size(); row++) {
            indexes[row] = newIndexes[oldIndexes == null ? row : oldIndexes[row]];
        }
        return new LongVector(indexes, values.nulls(), values.size());
    }

    /** Releases the arrays of {@code pool} first. */
    private static Vector decodeBlock(ColumnBlocks blocks, int firstRow, int rowCount, ArrayPool pool) {
        int size = Math.min(Batch.TARGET_ROW_COUNT, rowCount - firstRow);
        pool.releaseArrays();
        return blocks.getBlock(firstRow / Batch.TARGET_ROW_COUNT, size).decodeRows(null, size, pool);
    }

    private static void packValues(LongVector values, Source source, int firstBit, int rowBitCount, long[] words) {
        boolean[] nulls = values.nulls();
        long base = source.range.min();
        int flagBitCount = source.range.hasNulls() ? 1 : 0;
        for (int row = 0, bit = firstBit; row < values.size(); row++, bit += rowBitCount) {
            if (nulls != null && nulls[row]) {
                BitWords.addBits(words, bit, 1);
            } else {
                BitWords.addBits(words, bit + flagBitCount, values.values()[row] - base);
            }
        }
    }
}
