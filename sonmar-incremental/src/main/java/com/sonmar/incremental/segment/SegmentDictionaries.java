package com.sonmar.incremental.segment;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.sonmar.common.batch.BytesVector;
import com.sonmar.common.batch.VectorBuilder;
import com.sonmar.common.type.ByteString;
import com.sonmar.common.type.DataType;
import java.util.List;
import java.util.stream.IntStream;

/** Makes the segments whose text columns have the same values share one dictionary, so that their rows can be in one vector. */
final class SegmentDictionaries {
    /** A larger dictionary stays in the blocks of its segment, off the heap. */
    static final int MAX_SHARED_BYTES = 2 << 10;

    private static final Cache<List<ByteString>, BytesVector> SHARED =
            Caffeine.newBuilder().executor(Runnable::run).weakValues().build();

    private SegmentDictionaries() {}

    static List<ByteString> listEntries(BytesVector dictionary) {
        return IntStream.range(0, dictionary.size())
                .mapToObj(entry -> (ByteString) requireNonNull(dictionary.getObject(entry)))
                .toList();
    }

    static BytesVector internDictionary(List<ByteString> sortedEntries) {
        if (SHARED.getIfPresent(sortedEntries) instanceof BytesVector shared) {
            return shared;
        }
        VectorBuilder builder = new VectorBuilder(DataType.TEXT, sortedEntries.size());
        sortedEntries.forEach(builder::appendObject);
        BytesVector dictionary = (BytesVector) builder.build();
        return dictionary.getSizeInBytes() > MAX_SHARED_BYTES ? dictionary : SHARED.get(sortedEntries, _ -> dictionary);
    }
}
