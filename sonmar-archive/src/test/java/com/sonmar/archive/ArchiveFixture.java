package com.sonmar.archive;

import com.sonmar.common.batch.Batch;
import com.sonmar.common.batch.LongVector;
import com.sonmar.common.batch.Vector;
import com.sonmar.common.batch.VectorBuilder;
import com.sonmar.common.schema.HiddenColumn;
import com.sonmar.common.schema.ScanBounds;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.common.settings.Settings;
import com.sonmar.common.type.DataType;
import com.sonmar.common.type.Value;
import com.sonmar.metadata.TableEntry;
import com.sonmar.objectstore.FaultInjector;
import com.sonmar.objectstore.ObjectStoreHandler;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Executors;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.roaringbitmap.RoaringBitmap;

/** An archive on two object-store stand-ins. */
final class ArchiveFixture implements AutoCloseable {
    final FaultInjector faults = new FaultInjector(Settings.DEFAULTS, new Random(1));
    final ObjectStore store;
    final Archive archive;
    final ArchiveReader reader;
    final ObjectLocations locations;
    private final List<HttpServer> servers = new ArrayList<>();

    ArchiveFixture(Path directory) throws IOException {
        for (int index = 0; index < 2; index++) {
            HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
            server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
            server.createContext(
                    "/", new ObjectStoreHandler(Files.createDirectories(directory.resolve("store" + index)), faults));
            server.start();
            servers.add(server);
        }
        String endpoints = servers.stream()
                .map(server -> "http://127.0.0.1:" + server.getAddress().getPort())
                .collect(Collectors.joining(","));
        store = new ObjectStore(
                new Settings(Map.of("object-store.endpoints", endpoints, "object-store.request-timeout", "3s")));
        archive = new Archive(store);
        reader = new ArchiveReader(store, 256 << 20);
        locations = new ObjectLocations(ObjectLocations.getTableLocation(store, "cluster", 1), "lease");
    }

    /** Writes boxed table rows, giving row {@code i} bucket 1 and offset {@code firstOffset + i}. */
    List<WrittenFile> writeRows(TableDefinition table, List<List<Object>> rows, long firstOffset) {
        List<Vector> columns = new ArrayList<>();
        for (int column = 0; column < table.columns().size(); column++) {
            VectorBuilder builder = new VectorBuilder(table.getColumnType(column), rows.size());
            for (List<Object> row : rows) {
                builder.appendObject(row.get(column));
            }
            columns.add(builder.build());
        }
        long[] offsets =
                LongStream.range(firstOffset, firstOffset + rows.size()).toArray();
        columns.add(VectorBuilder.repeat(new Value(DataType.INTEGER, 1L), rows.size()));
        columns.add(LongVector.of(offsets));
        columns.add(LongVector.of(Arrays.stream(offsets)
                .map(offset -> HiddenColumn.toRowIdentity(1, offset))
                .toArray()));
        DataFileWriter writer =
                new DataFileWriter(store, locations, table, table.isKeyed() ? 1 : ArchiveFile.ANY_SHARD, 1 << 28);
        writer.appendRows(new Batch(columns, rows.size()));
        return writer.finishFiles();
    }

    /** Returns a tiering change that advances shard 1 by one position. */
    SnapshotChange.Tiering createTiering(
            TableEntry entry, List<WrittenFile> files, Map<ArchiveFile, RoaringBitmap> deletedRows) {
        LogCoverage start = archive.loadCoverage(entry);
        long[] offsets = start.offsets().clone();
        offsets[1] +=
                files.stream().mapToLong(written -> written.file().rowCount()).sum();
        return new SnapshotChange.Tiering(
                start, new LogCoverage(List.of(0L, start.positions().get(1) + 1), offsets), files, deletedRows);
    }

    /** Returns {@code entry} with a new snapshot, without a catalog. */
    TableEntry applyChange(TableEntry entry, SnapshotChange change) {
        return entry.withArchive(new SnapshotWriter(archive, locations, entry)
                .writeSnapshot(change, new DeletionVectorWriter(archive, locations)));
    }

    List<ArchiveFile> listFiles(TableEntry entry) {
        return archive.loadSnapshot(entry).planFiles(ScanBounds.ALL);
    }

    List<List<Object>> readRows(TableEntry entry, List<Integer> columns) {
        List<List<Object>> rows = new ArrayList<>();
        for (ArchiveFile file : listFiles(entry)) {
            reader.readLiveRows(
                    entry.definition(),
                    file,
                    columns,
                    batch -> IntStream.range(0, batch.rowCount())
                            .forEach(row -> rows.add(batch.columns().stream()
                                    .map(column -> column.getObject(row))
                                    .toList())));
        }
        return rows;
    }

    @Override
    public void close() {
        store.close();
        servers.forEach(server -> server.stop(0));
    }
}
