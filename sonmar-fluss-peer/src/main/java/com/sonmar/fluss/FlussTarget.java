package com.sonmar.fluss;

import static com.google.common.base.Preconditions.checkState;

import com.sonmar.benchmark.data.Field;
import com.sonmar.benchmark.data.Rows;
import com.sonmar.benchmark.data.Table;
import com.sonmar.benchmark.ingest.IngestTarget;
import com.sonmar.benchmark.load.MeasuredInterval;
import com.sonmar.benchmark.target.ClusterMonitor;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongFunction;
import org.apache.fluss.client.Connection;
import org.apache.fluss.client.ConnectionFactory;
import org.apache.fluss.config.Configuration;
import org.apache.fluss.metadata.Schema;
import org.apache.fluss.metadata.TableDescriptor;
import org.apache.fluss.metadata.TablePath;
import org.apache.fluss.row.BinaryString;
import org.apache.fluss.row.Decimal;
import org.apache.fluss.row.GenericRow;
import org.apache.fluss.row.InternalRow;
import org.apache.fluss.row.TimestampLtz;
import org.apache.fluss.types.DataType;
import org.apache.fluss.types.DataTypes;

/** A Fluss table with three replicas, written through the Java client with {@code acks=all}. Fluss does not fsync. */
public final class FlussTarget implements IngestTarget {
    /** Each bucket of a keyed table is a RocksDB instance, so three servers cannot hold 4,096. */
    private static final int BUCKET_COUNT = 12;

    /** A connection has one sender thread. */
    private static final int CONNECTION_COUNT = 4;

    private static final Duration START_TIMEOUT = Duration.ofMinutes(2);

    private final FlussCluster cluster;
    private final Table table;
    private final TablePath path;
    private final List<Connection> connections = new ArrayList<>();
    private final AtomicInteger writerCount = new AtomicInteger();
    private final Queue<RowWriter> idleWriters = new ConcurrentLinkedQueue<>();

    private interface RowWriter {
        CompletableFuture<?> writeRow(InternalRow row);
    }

    /** The entry point for {@link java.util.ServiceLoader}. */
    public static final class Provider implements IngestTarget.Factory {
        @Override
        public IngestTarget startTarget(Table table, Path peerDirectory, Path parentDirectory) throws IOException {
            FlussTarget target = new FlussTarget(
                    new FlussCluster(peerDirectory.resolve("fluss-server.jar"), parentDirectory), table);
            try {
                target.cluster.startProcesses();
                target.openConnections();
                target.createTable();
                // It succeeds once every bucket has a leader.
                retryUntilStarted(target::countRows);
                return target;
            } catch (IOException | RuntimeException e) {
                target.close();
                throw e;
            }
        }
    }

    private FlussTarget(FlussCluster cluster, Table table) {
        this.cluster = cluster;
        this.table = table;
        path = TablePath.of("fluss", table.getSqlName());
    }

    @Override
    public Runnable prepareWrite(Rows rows, String requestId) {
        GenericRow[] converted = new GenericRow[rows.getRowCount()];
        Arrays.setAll(converted, _ -> new GenericRow(table.getFields().size()));
        for (int column = 0; column < table.getFields().size(); column++) {
            Field field = table.getFields().get(column);
            LongFunction<Object> converter = createConverter(field);
            long[] values = rows.getColumn(field);
            for (int row = 0; row < converted.length; row++) {
                converted[row].setField(column, converter.apply(values[row]));
            }
        }
        return () -> {
            RowWriter writer = Objects.requireNonNullElseGet(idleWriters.poll(), this::createWriter);
            Arrays.stream(converted).map(writer::writeRow).toList().forEach(Futures::getResult);
            idleWriters.add(writer);
        };
    }

    @Override
    public long countRows() {
        return Futures.getResult(connections.getFirst().getAdmin().getTableStats(path))
                .getRowCount();
    }

    @Override
    public ClusterMonitor startMonitor(MeasuredInterval interval) {
        return new ClusterMonitor(cluster.getProcessesByRole(), interval);
    }

    @Override
    public String describeSetup() {
        return "Fluss with " + BUCKET_COUNT + " buckets, without fsync and tiering";
    }

    @Override
    public void close() {
        try (cluster) {
            for (Connection connection : connections) {
                connection.close();
            }
        } catch (Exception e) {
            throw SonmarException.from(e);
        }
    }

    private void openConnections() {
        Configuration configuration = Configuration.fromMap(Map.of(
                "bootstrap.servers",
                cluster.getCoordinatorAddress(),
                // With the default of 100 ms, a client that waits for acknowledgements would be mostly idle.
                "client.writer.batch-timeout",
                "10ms"));
        retryUntilStarted(() -> {
            while (connections.size() < CONNECTION_COUNT) {
                connections.add(ConnectionFactory.createConnection(configuration));
            }
            int serverCount = Futures.getResult(
                            connections.getFirst().getAdmin().getServerNodes())
                    .size();
            checkState(serverCount > FlussCluster.TABLET_SERVER_COUNT, "only %s servers have registered", serverCount);
        });
    }

    private static void retryUntilStarted(Runnable action) {
        long deadlineNanos = System.nanoTime() + START_TIMEOUT.toNanos();
        RuntimeException failure;
        do {
            try {
                action.run();
                return;
            } catch (RuntimeException e) {
                failure = e;
            }
            Futures.sleep(Duration.ofSeconds(1));
        } while (System.nanoTime() - deadlineNanos < 0);
        throw new SonmarException(
                SqlState.CONNECTION_FAILURE,
                "Fluss did not start within " + START_TIMEOUT.toSeconds() + " s: " + failure,
                failure);
    }

    private void createTable() {
        String key = table.getKeyField().getColumnName();
        Schema.Builder schema = Schema.newBuilder();
        table.getFields().forEach(field -> schema.column(field.getColumnName(), toDataType(field)));
        if (table == Table.ORDERS) {
            schema.primaryKey(key);
        }
        TableDescriptor descriptor = TableDescriptor.builder()
                .schema(schema.build())
                .distributedBy(BUCKET_COUNT, key)
                .build();
        Futures.getResult(connections.getFirst().getAdmin().createTable(path, descriptor, false));
    }

    private RowWriter createWriter() {
        var opened = connections
                .get(writerCount.getAndIncrement() % CONNECTION_COUNT)
                .getTable(path);
        return table == Table.ORDERS
                ? opened.newUpsert().createWriter()::upsert
                : opened.newAppend().createWriter()::append;
    }

    private static DataType toDataType(Field field) {
        return switch (field.getType()) {
            case BIGINT -> DataTypes.BIGINT();
            case INTEGER -> DataTypes.INT();
            case TIMESTAMP -> DataTypes.TIMESTAMP_LTZ();
            case MONEY -> DataTypes.DECIMAL(Field.MONEY_PRECISION, Field.MONEY_SCALE);
            case TEXT -> DataTypes.STRING();
        };
    }

    private static LongFunction<Object> createConverter(Field field) {
        List<BinaryString> labels = field.getLabels().stream()
                .map(label -> BinaryString.fromBytes(label.getBytes(StandardCharsets.UTF_8)))
                .toList();
        return switch (field.getType()) {
            case BIGINT -> value -> value;
            case INTEGER -> value -> (int) value;
            case TIMESTAMP -> TimestampLtz::fromEpochMicros;
            case MONEY -> value -> Decimal.fromUnscaledLong(value, Field.MONEY_PRECISION, Field.MONEY_SCALE);
            case TEXT -> value -> labels.get((int) value);
        };
    }
}
