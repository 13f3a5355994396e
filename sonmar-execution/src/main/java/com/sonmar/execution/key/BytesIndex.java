package com.sonmar.execution.key;

import com.sonmar.common.batch.BinaryVector;
import com.sonmar.common.batch.BytesVector;
import com.sonmar.common.batch.DictionaryVector;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.batch.VectorBuilder;
import com.sonmar.common.type.DataType;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/** A hash table of variable-length keys. It hashes each dictionary entry once rather than once per row. */
final class BytesIndex implements KeyIndex {
    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;
    /** A dictionary with more entries per row than this costs more to map than the rows cost to hash. */
    private static final int MAX_ENTRIES_PER_ROW = 32;

    /** The keys by ID; the NULL key takes an element too. */
    private final VectorBuilder keyBuilder = new VectorBuilder(DataType.BYTEA, 0);

    private BytesVector storedKeys = (BytesVector) keyBuilder.build();
    /** The hash in the high half and ID + 1 in the low half; 0 marks an empty slot. */
    private long[] table = new long[16];

    private int nullId = ABSENT;
    private @Nullable BytesVector mappedDictionary;
    /** ID + 1 of each entry of {@link #mappedDictionary}; 0 until a row uses the entry. */
    private int[] entryIds = {};

    @Override
    public void addAll(Vector keys, int[] ids) {
        BinaryVector vector = (BinaryVector) keys;
        if (vector instanceof DictionaryVector encoded
                && encoded.dictionary() != mappedDictionary
                && isWorthMapping(encoded)) {
            mappedDictionary = encoded.dictionary();
            entryIds = new int[encoded.dictionary().size()];
        }
        if (vector instanceof DictionaryVector encoded && encoded.dictionary() == mappedDictionary) {
            mapRows(encoded, entryIds, ids, row -> add(vector, row));
            return;
        }
        for (int row = 0; row < vector.size(); row++) {
            ids[row] = add(vector, row);
        }
    }

    @Override
    public void findAll(Vector keys, int[] ids) {
        BinaryVector vector = (BinaryVector) keys;
        if (vector instanceof DictionaryVector encoded && isWorthMapping(encoded)) {
            mapRows(encoded, new int[encoded.dictionary().size()], ids, row -> find(vector, row));
            return;
        }
        for (int row = 0; row < vector.size(); row++) {
            ids[row] = find(vector, row);
        }
    }

    @Override
    public int size() {
        return storedKeys.size();
    }

    @Override
    public long getSizeInBytes() {
        return (long) Long.BYTES * table.length
                + storedKeys.data().length
                + (long) Integer.BYTES * (storedKeys.offsets().length + entryIds.length);
    }

    private static boolean isWorthMapping(DictionaryVector vector) {
        return vector.dictionary().size() <= (long) MAX_ENTRIES_PER_ROW * vector.size();
    }

    private static void mapRows(DictionaryVector vector, int[] entryIds, int[] ids, IntUnaryOperator rowLookup) {
        int[] indexes = vector.indexes();
        boolean[] nulls = vector.nulls();
        int count = vector.size();
        for (int row = copyMappedIds(vector, entryIds, ids, 0); row < count; ) {
            ids[row] = rowLookup.applyAsInt(row);
            if (nulls == null || !nulls[row]) {
                entryIds[indexes[row]] = ids[row] == ABSENT ? Integer.MIN_VALUE : ids[row] + 1;
            }
            row = copyMappedIds(vector, entryIds, ids, row + 1);
        }
    }

    /** Copies IDs up to the first row that is NULL or has an unmapped entry, and returns that row. */
    private static int copyMappedIds(DictionaryVector vector, int[] entryIds, int[] ids, int start) {
        int[] indexes = vector.indexes();
        boolean[] nulls = vector.nulls();
        int count = vector.size();
        for (int row = start; row < count; row++) {
            int entryId = entryIds[indexes[row]];
            if (entryId == 0 || (nulls != null && nulls[row])) {
                return row;
            }
            ids[row] = entryId < 0 ? ABSENT : entryId - 1;
        }
        return count;
    }

    private int find(BinaryVector vector, int row) {
        return vector.isNull(row) ? nullId : (int) table[findSlot(vector, row, hashRow(vector, row))] - 1;
    }

    private int add(BinaryVector vector, int row) {
        if (vector.isNull(row)) {
            if (nullId == ABSENT) {
                nullId = appendKey(vector, row);
            }
            return nullId;
        }
        int hash = hashRow(vector, row);
        int slot = findSlot(vector, row, hash);
        if (table[slot] != 0) {
            return (int) table[slot] - 1;
        }
        int id = appendKey(vector, row);
        table[slot] = (long) hash << Integer.SIZE | (id + 1);
        if (size() > table.length / 2) {
            growTable();
        }
        return id;
    }

    private int appendKey(BinaryVector vector, int row) {
        keyBuilder.appendRow(vector, row);
        storedKeys = (BytesVector) keyBuilder.build();
        return size() - 1;
    }

    private int findSlot(BinaryVector vector, int row, int hash) {
        int mask = table.length - 1;
        int slot = hash & mask;
        for (long entry = table[slot]; entry != 0; entry = table[slot]) {
            int id = (int) entry - 1;
            if ((int) (entry >>> Integer.SIZE) == hash
                    && Arrays.equals(
                            storedKeys.data(),
                            storedKeys.getStart(id),
                            storedKeys.getEnd(id),
                            vector.data(),
                            vector.getStart(row),
                            vector.getEnd(row))) {
                break;
            }
            slot = (slot + 1) & mask;
        }
        return slot;
    }

    private void growTable() {
        long[] oldTable = table;
        table = new long[oldTable.length * 2];
        int mask = table.length - 1;
        for (long entry : oldTable) {
            if (entry != 0) {
                int slot = (int) (entry >>> Integer.SIZE) & mask;
                while (table[slot] != 0) {
                    slot = (slot + 1) & mask;
                }
                table[slot] = entry;
            }
        }
    }

    private static int hashRow(BinaryVector vector, int row) {
        byte[] data = vector.data();
        int position = vector.getStart(row);
        int end = vector.getEnd(row);
        long hash = end - position;
        for (; position + Long.BYTES <= end; position += Long.BYTES) {
            hash = mixWord(hash, (long) WORDS.get(data, position));
        }
        long tail = 0;
        for (; position < end; position++) {
            tail = tail << Byte.SIZE | (data[position] & 0xFF);
        }
        return (int) (mixWord(hash, tail) * HASH_MULTIPLIER >>> Integer.SIZE);
    }

    private static long mixWord(long hash, long word) {
        long product = (hash ^ word) * HASH_MULTIPLIER;
        return product ^ product >>> Integer.SIZE;
    }
}
