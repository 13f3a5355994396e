package com.sonmar.kafka;

import com.google.common.collect.Maps;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.CatalogObject.KafkaSource;
import com.sonmar.coordinator.CutResolver;
import com.sonmar.coordinator.PinnedCut;
import com.sonmar.metadata.Catalog;
import com.sonmar.metadata.CatalogEdit;
import com.sonmar.metadata.CatalogStore;
import com.sonmar.metadata.RegisterStore;
import com.sonmar.metadata.TableEntry;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.IntStream;

/** Creates, alters and drops sources. Each method returns the new catalog, which the caller publishes. */
public record SourceCatalog(CatalogStore store, RegisterStore registers, CutResolver cuts, ClientSecrets secrets) {
    /** Checks the connection, fixes the start offsets, and creates the source with its error table. */
    public Catalog createSource(String name, String tableName, Map<String, String> givenOptions) {
        SourceOptions options = new SourceOptions(givenOptions);
        options.checkStorable();
        checkCreation(store.readLatest(), name, tableName, options);
        TopicInspector.Topic topic;
        Map<Integer, Long> offsets;
        try (TopicInspector inspector = new TopicInspector(options, secrets)) {
            topic = inspector.describeTopic();
            offsets = inspector.readStartOffsets(topic);
        }
        int taskCount = Math.min(options.getTaskCount(), topic.partitionCount());
        Map<String, String> storedOptions = new HashMap<>(givenOptions);
        storedOptions.put("tasks", Integer.toString(taskCount));
        storedOptions.remove("start");
        String streamName = "kafka-" + UUID.randomUUID();
        // A source that starts at the earliest offsets needs no tombstone from before its first read.
        Long unreadSinceMillis =
                options.startsAtLatest() || !options.getStartOffsets().isEmpty() ? System.currentTimeMillis() : null;
        IntStream.range(0, taskCount)
                .forEach(index -> registers.createRegister(
                        TaskId.formatName(streamName, index),
                        TaskProgress.startAt(Maps.filterKeys(offsets, partition -> partition % taskCount == index))
                                .withUnreadSince(unreadSinceMillis)));
        // The cut's pin keeps the log from being trimmed past the error table's start positions.
        try (PinnedCut cut = cuts.resolveFreshCut()) {
            return store.editCatalog(latest -> {
                checkCreation(latest, name, tableName, options);
                TableEntry errorTable = latest.findTable(getErrorTableName(name))
                        .orElseGet(() -> new TableEntry(
                                ErrorTable.defineTable(latest.getVersion() + 1, getErrorTableName(name)),
                                cut.getCut().positions(),
                                null,
                                false));
                return List.of(
                        CatalogEdit.forTable(errorTable),
                        CatalogEdit.forObject(new KafkaSource(
                                latest.getVersion() + 2,
                                name,
                                latest.getTable(tableName).definition().id(),
                                errorTable.definition().id(),
                                streamName,
                                topic.id(),
                                storedOptions)));
            });
        }
    }

    public Catalog alterSource(String name, Map<String, String> changes) {
        for (String option : changes.keySet()) {
            if (SourceOptions.FIXED_NAMES.contains(option)) {
                throw SqlState.FEATURE_NOT_SUPPORTED.toException(
                        "option %s of a Kafka source cannot be changed", option);
            }
        }
        return store.editCatalog(latest -> {
            KafkaSource source = getSource(latest, name);
            Map<String, String> merged = new HashMap<>(source.options());
            merged.putAll(changes);
            new SourceOptions(merged).checkStorable();
            return List.of(CatalogEdit.forObject(source.withOptions(merged)));
        });
    }

    /** Leaves the error table. */
    public Catalog dropSource(String name, boolean ifExists) {
        Catalog latest = store.readLatest();
        if (ifExists && findSource(latest, name).isEmpty()) {
            return latest;
        }
        KafkaSource source = getSource(latest, name);
        Catalog changed = store.editCatalog(_ -> List.of(CatalogEdit.forRemoval(source.id())));
        try {
            TaskId.listTasks(source).forEach(task -> new ProgressRegister(registers, task).deleteRegisters());
        } catch (SonmarException e) {
            throw new SonmarException(
                    SqlState.STATEMENT_COMPLETION_UNKNOWN,
                    "the source was dropped, but its offsets remain: " + e.getMessage(),
                    e);
        }
        return changed;
    }

    /** Throws SQLSTATE 2BP01 if {@code edit} drops a table that a source writes, or changes an error table's columns. */
    public static void checkEdit(Catalog catalog, CatalogEdit edit) {
        TableEntry entry = edit.entry();
        for (KafkaSource source : catalog.getKafkaSources()) {
            boolean isErrorTable = edit.id() == source.errorTableId();
            if (entry == null
                    ? isErrorTable || edit.id() == source.tableId()
                    : isErrorTable && !entry.definition().columns().equals(ErrorTable.COLUMNS)) {
                throw SqlState.DEPENDENT_OBJECTS_STILL_EXIST.toException(
                        "Kafka source %s depends on table %s; drop the source first",
                        source.name(), catalog.getTable(edit.id()).definition().name());
            }
        }
    }

    private static void checkCreation(Catalog catalog, String name, String tableName, SourceOptions options) {
        if (findSource(catalog, name).isPresent()) {
            throw SqlState.DUPLICATE_OBJECT.toException("Kafka source \"%s\" already exists", name);
        }
        if (!catalog.getTable(tableName).definition().isKeyed() && options.isDebezium()) {
            throw SqlState.INVALID_TABLE_DEFINITION.toException(
                    "Debezium events need a primary key, which table \"%s\" lacks", tableName);
        }
        boolean hasErrorTable = catalog.findTable(getErrorTableName(name))
                .map(TableEntry::definition)
                .filter(table -> !table.isKeyed() && table.columns().equals(ErrorTable.COLUMNS))
                .isPresent();
        if (!hasErrorTable) {
            catalog.checkNameIsFree(getErrorTableName(name));
        }
    }

    private static String getErrorTableName(String sourceName) {
        return sourceName + "_errors";
    }

    private static KafkaSource getSource(Catalog catalog, String name) {
        return findSource(catalog, name)
                .orElseThrow(() -> SqlState.UNDEFINED_OBJECT.toException("Kafka source \"%s\" does not exist", name));
    }

    private static Optional<KafkaSource> findSource(Catalog catalog, String name) {
        return catalog.getKafkaSources().stream()
                .filter(source -> source.name().equals(name))
                .findFirst();
    }
}
