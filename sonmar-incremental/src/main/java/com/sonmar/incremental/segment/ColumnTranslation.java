package com.sonmar.incremental.segment;

import com.sonmar.common.batch.BinarySearch;
import com.sonmar.common.collect.Transforms;
import com.sonmar.common.schema.Column;
import com.sonmar.common.schema.TableDefinition;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Finds the scan columns of one definition of a table in another, by field ID and type. */
record ColumnTranslation(TableDefinition source, TableDefinition target) {
    /** Returns {@link SegmentLayout#DROPPED} if the target lacks {@code column}. A negative one stays as it is. */
    int translateColumn(int column) {
        if (column < 0) {
            return column;
        }
        Column expected = source.columns().get(column);
        List<Column> candidates = target.columns();
        int index = BinarySearch.findPartitionPoint(
                0, candidates.size(), candidate -> candidates.get(candidate).id() < expected.id());
        return index < candidates.size()
                        && candidates.get(index).id() == expected.id()
                        && candidates.get(index).type().equals(expected.type())
                ? index
                : SegmentLayout.DROPPED;
    }

    /** Returns one element for each of {@code columns}. */
    List<Integer> translateColumns(List<Integer> columns) {
        return Transforms.mapList(columns, this::translateColumn);
    }

    /** Returns the translations of those {@code columns} that the target has. */
    List<Integer> retainColumns(List<Integer> columns) {
        return columns.stream()
                .map(this::translateColumn)
                .filter(column -> column != SegmentLayout.DROPPED)
                .toList();
    }

    /** Returns the entries of those columns that the target has. */
    <V> Map<Integer, V> translateKeys(Map<Integer, V> valuesByColumn) {
        Map<Integer, V> translated = new HashMap<>();
        valuesByColumn.forEach((column, value) -> translated.put(translateColumn(column), value));
        translated.remove(SegmentLayout.DROPPED);
        return translated;
    }

    /** Returns segments that share their data with {@code segments}. */
    List<Segment> translateSegments(List<Segment> segments) {
        return Transforms.mapList(
                segments,
                segment -> new Segment(
                        new SegmentLayout(
                                translateColumns(segment.layout().columns()),
                                segment.layout().types(),
                                translateColumn(segment.layout().timeColumn()),
                                translateColumn(segment.layout().clusterColumn()),
                                retainColumns(segment.layout().secondaryColumns())),
                        segment.isRemoval(),
                        segment.rowCount(),
                        segment.weight(),
                        segment.minTime(),
                        segment.maxTime(),
                        segment.shards(),
                        segment.data(),
                        segment.columns(),
                        Transforms.mapList(
                                segment.directories(),
                                directory -> new RunDirectory(
                                        translateColumn(directory.column()), directory.keys(), directory.rows()))));
    }
}
