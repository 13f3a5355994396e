package com.sonmar.common.batch;

import com.sonmar.common.type.ByteString;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Variable-length values: a row is {@code data()[getStart(row), getEnd(row))}. The range of a null row is valid too. */
public sealed interface BinaryVector extends Vector permits BytesVector, DictionaryVector {
    byte[] data();

    int getStart(int row);

    int getEnd(int row);

    @Override
    default @Nullable Object getObject(int row) {
        return isNull(row) ? null : new ByteString(Arrays.copyOfRange(data(), getStart(row), getEnd(row)));
    }
}
