package com.sonmar.tiering;

import com.google.common.collect.Iterables;
import com.sonmar.archive.ArchiveFile;
import com.sonmar.archive.DataFileWriter;
import com.sonmar.archive.ObjectLocations;
import com.sonmar.archive.ObjectStore;
import com.sonmar.archive.WrittenFile;
import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.schema.Column;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.type.DataType;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;

/** Writes data files of a table with an integer key and a time column, without a catalog. */
final class KeyedFiles {
    static final TableDefinition TABLE = new TableDefinition(
            1,
            "orders",
            List.of(new Column(1, "id", DataType.BIGINT, false), new Column(2, "time", DataType.TIMESTAMP, false)),
            List.of(0),
            16,
            List.of(0),
            1);

    private KeyedFiles() {}

    /** Returns one file, whose rows have {@code ids} in ascending order of time, over a {@code period} of at most a day. */
    static ArchiveFile writeFile(ObjectStore store, TableDefinition table, long[] ids, Duration period) {
        ObjectLocations locations = new ObjectLocations(ObjectLocations.getTableLocation(store, "keys", 1), "lease");
        DataFileWriter writer =
                new DataFileWriter(store, locations, table, table.isKeyed() ? 0 : ArchiveFile.ANY_SHARD, 1 << 30);
        Vector times = LongVector.of(LongStream.range(0, ids.length)
                .map(row -> row * TimeUnit.MICROSECONDS.convert(period) / ids.length)
                .toArray());
        Vector zeros = LongVector.of(new long[ids.length]);
        writer.appendRows(Batch.of(LongVector.of(ids), times, zeros, zeros, zeros));
        List<WrittenFile> files = writer.finishFiles();
        return Iterables.getOnlyElement(files).file();
    }
}
