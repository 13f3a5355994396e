package com.sonmar.benchmark.target;

import com.google.common.collect.Lists;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.sonmar.benchmark.data.RowChunk;
import com.sonmar.benchmark.data.Table;
import com.sonmar.benchmark.load.Console;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.concurrent.TaskGroup;
import com.sonmar.common.error.SqlState;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Loads history with {@code sonmar import}, in parts. Each part's files are written while the previous part is imported. */
public record HistoryImport(GatewayAddress gateway, GatewayAccess access, Path stagingDirectory, Console console) {
    private static final String MAIN_CLASS = "com.sonmar.cli.Sonmar";
    private static final int CHUNKS_PER_FILE = 8;
    private static final int FILES_PER_IMPORT = 128;

    void importTable(Table table, List<RowChunk> history) {
        if (history.isEmpty()) {
            return;
        }
        long totalRowCount = history.stream().mapToLong(RowChunk::rowCount).sum();
        long rowCount = 0;
        List<List<RowChunk>> parts = Lists.partition(history, CHUNKS_PER_FILE * FILES_PER_IMPORT);
        try (ExecutorService stager = Executors.newVirtualThreadPerTaskExecutor()) {
            Future<Path> staged = stager.submit(() -> writeFiles(table, parts.getFirst()));
            for (int index = 0; index < parts.size(); index++) {
                Path directory = Futures.getResult(staged);
                if (index + 1 < parts.size()) {
                    List<RowChunk> nextPart = parts.get(index + 1);
                    staged = stager.submit(() -> writeFiles(table, nextPart));
                }
                runImport(table.getSqlName(), directory);
                MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
                rowCount +=
                        parts.get(index).stream().mapToLong(RowChunk::rowCount).sum();
                console.printProgress("Imported %,d of %,d %s", rowCount, totalRowCount, table.getSqlName());
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Returns a new directory with the files. */
    private Path writeFiles(Table table, List<RowChunk> chunks) throws IOException {
        Path directory = Files.createTempDirectory(Files.createDirectories(stagingDirectory), table.getSqlName());
        try (TaskGroup tasks = new TaskGroup(Runtime.getRuntime().availableProcessors())) {
            for (List<RowChunk> fileChunks : Lists.partition(chunks, CHUNKS_PER_FILE)) {
                Path file = directory.resolve(fileChunks.getFirst().minTimeMicros() + ".parquet");
                tasks.submit(() -> ParquetStaging.writeFile(table, fileChunks, file));
            }
            tasks.awaitCompletion();
        }
        return directory;
    }

    public void runImport(String tableName, Path directory) throws IOException {
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(ManagementFactory.getRuntimeMXBean().getInputArguments());
        command.addAll(List.of(MAIN_CLASS, "import", "--table", tableName, directory.toString()));
        command.addAll(access.createImportOptions(gateway));
        Path logFile = stagingDirectory.resolve(tableName + ".log");
        ProcessBuilder builder =
                new ProcessBuilder(command).redirectErrorStream(true).redirectOutput(logFile.toFile());
        builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
        // Only its owner can read a temporary file, unlike a command line.
        Path passwordFile = Files.writeString(
                Files.createTempFile(stagingDirectory, "pgpass", null),
                "*:*:*:*:" + access.createJdbcProperties().getProperty("password", ""));
        builder.environment().put("PGPASSFILE", passwordFile.toString());
        Process process = builder.start();
        try {
            if (Futures.getResult(process.onExit()).exitValue() != 0) {
                throw SqlState.SYSTEM_ERROR.toException(
                        "the import into %s failed:%n%s", tableName, Files.readString(logFile));
            }
        } finally {
            process.destroyForcibly().onExit().join();
        }
    }
}
