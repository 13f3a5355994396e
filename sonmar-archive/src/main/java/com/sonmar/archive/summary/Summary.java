package com.sonmar.archive.summary;

import com.sonmar.archive.ArchiveFile;
import com.sonmar.archive.IntegerRange;
import java.util.List;
import java.util.stream.Stream;

/**
 * The aggregate states of a snapshot's rows, by time bucket and dimensions. Several cells may have the same bucket and dimensions.
 *
 * @param times the cells hold exactly the rows with these times, apart from {@link SummaryIndex#changedDays}; ascending
 * @param grains the same states in buckets of ascending length, each a multiple of the previous one
 */
public record Summary(SummaryDefinition definition, List<IntegerRange> times, List<Grain> grains) {
    /** The cells for buckets of {@code bucketMicros} from 1970 on. A cell's time is the start of its bucket. */
    public record Grain(long bucketMicros, List<ArchiveFile> files) {}

    public Stream<ArchiveFile> listFiles() {
        return grains.stream().flatMap(grain -> grain.files.stream());
    }
}
