package com.sonmar.logoffload;

import com.google.common.collect.RangeSet;
import com.sonmar.log.DataEntry;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * The content of a block of an offloaded segment: consecutive entries of one table.
 *
 * @param removedPositions those of the entries that were removed because no cut reads them
 */
record BlockEntries(List<DataEntry> entries, List<Long> removedPositions) {
    BlockEntries {
        removedPositions = Objects.requireNonNullElse(removedPositions, List.of());
    }

    boolean hasOtherEntries(RangeSet<Long> positions) {
        return !entries.stream().map(DataEntry::position).allMatch(positions::contains);
    }

    /** Returns the block without the entries at other positions. Its encoding is shorter, if it has lost one. */
    BlockEntries retainEntries(RangeSet<Long> positions) {
        return new BlockEntries(
                entries.stream()
                        .filter(entry -> positions.contains(entry.position()))
                        .toList(),
                Stream.concat(
                                removedPositions.stream(),
                                entries.stream()
                                        .map(DataEntry::position)
                                        .filter(position -> !positions.contains(position)))
                        .toList());
    }
}
