package com.sonmar.benchmark.clickhouse;

import com.sonmar.common.concurrent.Futures;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Function;

/** A fixed number of connections, each call on a platform thread. Calls wait for a connection in order of arrival. */
final class ConnectionPool implements AutoCloseable {
    /** ClickHouse expects the stack of a native main thread. */
    private static final long STACK_BYTES = 8 << 20;

    private final BlockingQueue<ChdbLibrary.Connection> connections;
    private final ExecutorService threads;

    ConnectionPool(ChdbLibrary library, List<String> arguments, int connectionCount) {
        connections = new ArrayBlockingQueue<>(connectionCount);
        threads = Executors.newFixedThreadPool(
                connectionCount,
                Thread.ofPlatform()
                        .name("clickhouse-", 0)
                        .daemon()
                        .stackSize(STACK_BYTES)
                        .factory());
        for (int index = 0; index < connectionCount; index++) {
            connections.add(Futures.getResult(threads.submit(() -> library.openConnection(arguments))));
        }
    }

    <T> Future<T> submitCall(Function<ChdbLibrary.Connection, T> call) {
        return threads.submit(() -> {
            ChdbLibrary.Connection connection = connections.remove();
            try {
                return call.apply(connection);
            } finally {
                connections.add(connection);
            }
        });
    }

    String runStatement(String sql) {
        return Futures.getResult(submitCall(connection -> connection.runStatement(sql)));
    }

    void insertBlocks(String table, List<byte[]> blocks) {
        Futures.getResult(submitCall(connection -> {
            connection.insertBlocks(table, blocks);
            return table;
        }));
    }

    @Override
    public void close() {
        threads.shutdownNow();
        threads.close();
        connections.forEach(ChdbLibrary.Connection::close);
    }
}
