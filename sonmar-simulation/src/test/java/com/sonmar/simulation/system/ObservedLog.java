package com.sonmar.simulation.system;

import com.sonmar.common.schema.TableDefinition;
import com.sonmar.log.DataEntry;
import com.sonmar.log.ReadRequest;
import com.sonmar.log.entry.RowChanges;
import com.sonmar.log.protocol.ClientProtocol;
import com.sonmar.log.protocol.EntryCodec;
import com.sonmar.log.protocol.EntryHeader;
import com.sonmar.union.Cut;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The model: every data entry that a log node has served, copied from the network. Any row that a query or a tiering
 * round saw has passed here, so a replay of these entries gives the exact content of a table at a cut.
 */
final class ObservedLog {
    private final List<NavigableMap<Long, Entry>> shards;
    private final List<String> divergentPositions = new ArrayList<>();

    /** @param values the columns of {@link Tables}; a delete has only its key */
    record Change(List<Long> values, int bucket, boolean isDelete) {}

    private record Entry(DataEntry data, int checksum, Map<TableDefinition, List<Change>> changesBySchema) {}

    ObservedLog(int shardCount) {
        shards = Stream.<NavigableMap<Long, Entry>>generate(TreeMap::new)
                .limit(shardCount)
                .toList();
    }

    void observeReply(Object request, Object reply) {
        if (request instanceof ReadRequest read && reply instanceof ClientProtocol.ReadReply result) {
            for (ClientProtocol.PositionedEntry served : result.entries()) {
                Entry first = shards.get(read.shard()).computeIfAbsent(served.position(), _ -> toEntry(served));
                if (first.checksum() != EntryCodec.getStoredChecksum(served.entry())
                        || first.data().catalogVersion() != served.catalogVersion()) {
                    divergentPositions.add("position " + served.position() + " of shard " + read.shard());
                }
            }
        }
    }

    /** Returns the positions for which two replies had different entries. */
    List<String> getDivergentPositions() {
        return divergentPositions;
    }

    /** Returns a table's changes before {@code cut}, in log order within each shard. */
    List<Change> listChanges(TableDefinition table, Cut cut) {
        List<Change> changes = new ArrayList<>();
        for (int shard = 0; shard < shards.size(); shard++) {
            for (Entry entry :
                    shards.get(shard).headMap(cut.positions().get(shard)).values()) {
                if (entry.data().tableId() == table.id() && entry.data().catalogVersion() >= table.truncateVersion()) {
                    changes.addAll(
                            entry.changesBySchema().computeIfAbsent(table, _ -> decodeChanges(table, entry.data())));
                }
            }
        }
        return changes;
    }

    /** Returns the logged rows that {@code query} selects at {@code cut}, with their buckets and offsets. */
    List<List<Long>> replayTable(TableDefinition table, Cut cut, Query query) {
        long[] offsets = new long[table.bucketCount()];
        Map<Long, List<Long>> rowsByKey = new LinkedHashMap<>();
        long rowNumber = 0;
        for (Change change : listChanges(table, cut)) {
            List<Long> values = change.values();
            long offset = offsets[change.bucket()]++;
            long key = table.isKeyed() ? values.get(Tables.ID) : rowNumber++;
            if (change.isDelete() || !query.includesTime(values.get(Tables.CREATED_AT))) {
                rowsByKey.remove(key);
            } else {
                rowsByKey.put(
                        key,
                        List.of(
                                values.get(Tables.ID),
                                values.get(Tables.SOURCE),
                                values.get(Tables.AMOUNT),
                                (long) change.bucket(),
                                offset));
            }
        }
        return List.copyOf(rowsByKey.values());
    }

    private static Entry toEntry(ClientProtocol.PositionedEntry served) {
        EntryHeader header = EntryCodec.decodeHeader(served.entry());
        return new Entry(
                new DataEntry(
                        served.position(),
                        header.tableId(),
                        served.catalogVersion(),
                        header.rowCount(),
                        EntryCodec.copyPayload(served.entry())),
                EntryCodec.getStoredChecksum(served.entry()),
                new HashMap<>());
    }

    private static List<Change> decodeChanges(TableDefinition table, DataEntry entry) {
        RowChanges changes = RowChanges.decode(table, entry);
        List<List<Long>> rows = SimulatedGateway.toRows(changes.rows());
        return IntStream.range(0, rows.size())
                .mapToObj(row -> new Change(rows.get(row), changes.buckets()[row], changes.isDelete(row)))
                .toList();
    }
}
