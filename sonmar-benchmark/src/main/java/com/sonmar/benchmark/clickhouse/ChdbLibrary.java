package com.sonmar.benchmark.clickhouse;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.util.Objects.requireNonNull;

import com.sonmar.common.error.SqlState;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.lang.invoke.MethodHandle;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The C interface of chDB, ClickHouse's embedded build. Calls block, and need a platform thread with a large stack. */
@SuppressWarnings("restricted")
final class ChdbLibrary {
    private final SymbolLookup symbols;
    private final Map<String, MethodHandle> functions = new HashMap<>();

    ChdbLibrary(Path libraryFile) {
        if (!Files.isRegularFile(libraryFile)) {
            throw SqlState.INVALID_PARAMETER_VALUE.toException(
                    "the ClickHouse library %s does not exist; docs/benchmarks.md says how to install it", libraryFile);
        }
        symbols = SymbolLookup.libraryLookup(libraryFile, Arena.global());
        bindFunction("chdb_set_signal_handlers_enabled", FunctionDescriptor.ofVoid(JAVA_INT));
        bindFunction("chdb_connect", FunctionDescriptor.of(ADDRESS, JAVA_INT, ADDRESS));
        bindFunction("chdb_close_conn", FunctionDescriptor.ofVoid(ADDRESS));
        bindFunction("chdb_query", FunctionDescriptor.of(ADDRESS, ADDRESS, ADDRESS, ADDRESS));
        bindFunction("chdb_result_error", FunctionDescriptor.of(ADDRESS, ADDRESS));
        bindFunction("chdb_result_buffer", FunctionDescriptor.of(ADDRESS, ADDRESS));
        bindFunction("chdb_result_length", FunctionDescriptor.of(JAVA_LONG, ADDRESS));
        bindFunction("chdb_destroy_query_result", FunctionDescriptor.ofVoid(ADDRESS));
        bindFunction("chdb_stream_insert", FunctionDescriptor.of(ADDRESS, ADDRESS, ADDRESS, ADDRESS));
        bindFunction("chdb_stream_insert_error", FunctionDescriptor.of(ADDRESS, ADDRESS));
        bindFunction("chdb_stream_append", FunctionDescriptor.of(JAVA_INT, ADDRESS, ADDRESS, JAVA_LONG));
        bindFunction("chdb_stream_done", FunctionDescriptor.of(ADDRESS, ADDRESS));
        bindFunction("chdb_destroy_insert_stream", FunctionDescriptor.ofVoid(ADDRESS));
        // The JVM needs its own handler of SIGSEGV.
        callFunction("chdb_set_signal_handlers_enabled", 0);
    }

    /** Connects with the {@code arguments} of {@code clickhouse local}. */
    Connection openConnection(List<String> arguments) {
        // The engine may keep the arguments of its first connection.
        Arena arena = Arena.global();
        MemorySegment pointers = arena.allocate(ADDRESS, arguments.size() + 1L);
        pointers.setAtIndex(ADDRESS, 0, arena.allocateFrom("clickhouse"));
        for (int index = 0; index < arguments.size(); index++) {
            pointers.setAtIndex(ADDRESS, index + 1L, arena.allocateFrom(arguments.get(index)));
        }
        MemorySegment handle = callForPointer("chdb_connect", arguments.size() + 1, pointers);
        if (handle.address() == 0) {
            throw SqlState.CONNECTION_FAILURE.toException("ClickHouse did not start with the arguments %s", arguments);
        }
        return new Connection(handle.reinterpret(ADDRESS.byteSize()));
    }

    private void bindFunction(String name, FunctionDescriptor descriptor) {
        MethodHandle function = Linker.nativeLinker().downcallHandle(symbols.findOrThrow(name), descriptor);
        functions.put(name, function);
    }

    private @Nullable Object callFunction(String name, Object... arguments) {
        try {
            return requireNonNull(functions.get(name)).invokeWithArguments(arguments);
        } catch (Throwable e) {
            throw new IllegalStateException("the call of " + name + " failed", e);
        }
    }

    private MemorySegment callForPointer(String name, Object... arguments) {
        return (MemorySegment) requireNonNull(callFunction(name, arguments));
    }

    private static void checkError(MemorySegment message, String sql) {
        if (message.address() != 0) {
            throw SqlState.SYSTEM_ERROR.toException(
                    "%s in: %s", message.reinterpret(Long.MAX_VALUE).getString(0), sql);
        }
    }

    private String consumeResult(MemorySegment result, String sql) {
        try {
            checkError(callForPointer("chdb_result_error", result), sql);
            long length = (Long) requireNonNull(callFunction("chdb_result_length", result));
            byte[] text = callForPointer("chdb_result_buffer", result)
                    .reinterpret(length)
                    .toArray(JAVA_BYTE);
            return new String(text, StandardCharsets.UTF_8);
        } finally {
            callFunction("chdb_destroy_query_result", result);
        }
    }

    /** A session that runs one statement at a time. */
    final class Connection implements AutoCloseable {
        private final MemorySegment handle;

        private Connection(MemorySegment handle) {
            this.handle = handle;
        }

        /** Returns the result as tab-separated text. */
        String runStatement(String sql) {
            try (Arena arena = Arena.ofConfined()) {
                return consumeResult(
                        callForPointer(
                                "chdb_query",
                                handle.get(ADDRESS, 0),
                                arena.allocateFrom(sql),
                                arena.allocateFrom("TabSeparated")),
                        sql);
            }
        }

        /** Inserts {@code blocks}, which are in the format {@code Native}, with one statement. */
        void insertBlocks(String table, List<byte[]> blocks) {
            String sql = "INSERT INTO " + table;
            try (Arena arena = Arena.ofConfined()) {
                MemorySegment stream = callForPointer(
                        "chdb_stream_insert",
                        handle.get(ADDRESS, 0),
                        arena.allocateFrom(sql),
                        arena.allocateFrom("Native"));
                try {
                    checkError(callForPointer("chdb_stream_insert_error", stream), sql);
                    for (byte[] block : blocks) {
                        // chdb_stream_done reports a failed append.
                        callFunction("chdb_stream_append", stream, arena.allocateFrom(JAVA_BYTE, block), (long)
                                block.length);
                    }
                    consumeResult(callForPointer("chdb_stream_done", stream), sql);
                } finally {
                    callFunction("chdb_destroy_insert_stream", stream);
                }
            }
        }

        @Override
        public void close() {
            callFunction("chdb_close_conn", handle);
        }
    }
}
