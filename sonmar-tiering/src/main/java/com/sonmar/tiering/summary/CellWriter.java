package com.sonmar.tiering.summary;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.sonmar.archive.ArchiveFile;
import com.sonmar.archive.DataFileWriter;
import com.sonmar.archive.summary.Summary;
import com.sonmar.common.collect.Transforms;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.incremental.summary.CellLayout;
import com.sonmar.incremental.summary.SummaryTimes;
import com.sonmar.incremental.time.TimeRanges;
import java.util.List;
import java.util.function.Function;

/** Writes new cells of one summary in each of its grains, in bounded memory and without committing them. Used by one thread at a time. */
final class CellWriter {
    private final Function<TableDefinition, DataFileWriter> writerFactory;
    private final CellTable cells;
    private final List<Long> bucketLengths;
    private final ListMultimap<Long, ArchiveFile> filesByLength = ArrayListMultimap.create();

    CellWriter(
            TableDefinition table,
            Summary summary,
            long maxBytes,
            Function<TableDefinition, DataFileWriter> writerFactory) {
        this.writerFactory = writerFactory;
        bucketLengths = Transforms.mapList(summary.grains(), Summary.Grain::bucketMicros);
        cells = new CellTable(
                new CellLayout(table, summary.definition()), bucketLengths.getFirst(), maxBytes, this::writeGrains);
    }

    /** Returns the table to which the caller adds cells of the finest grain. */
    CellTable getCells() {
        return cells;
    }

    /** Returns {@code summary} with the added cells. They include all rows at {@code addedTimes}, which it lacked. */
    Summary finishSummary(Summary summary, TimeRanges addedTimes) {
        cells.flushCells();
        return summary.withCells(
                SummaryTimes.toRanges(SummaryTimes.fromRanges(summary.times()).unite(addedTimes)),
                Transforms.mapList(
                        summary.grains(),
                        grain -> grain.replaceFiles(List.of(), filesByLength.get(grain.bucketMicros()))));
    }

    private void writeGrains(CellTable finest) {
        CellTable rolledUp = finest;
        for (long bucketMicros : bucketLengths) {
            rolledUp = rolledUp.rollUp(bucketMicros);
            DataFileWriter writer = writerFactory.apply(finest.getLayout().createCellTable());
            rolledUp.appendCells(writer);
            writer.finishFiles().forEach(written -> filesByLength.put(bucketMicros, written.file()));
        }
    }
}
