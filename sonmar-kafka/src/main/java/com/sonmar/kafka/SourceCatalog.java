package com.sonmar.kafka;

import com.google.common.base.Utf8;
import com.google.common.collect.Maps;
import com.sonmar.common.codec.MessageCodec;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.CatalogObject.KafkaSource;
import com.sonmar.common.schema.TableDefinition;
import com.sonmar.coordinator.PinnedCut;
import com.sonmar.kafka.client.ClientFactory;
import com.sonmar.kafka.client.SourceOptions;
import com.sonmar.kafka.client.TopicInspector;
import com.sonmar.kafka.debezium.check.TableIdentity;
import com.sonmar.kafka.debezium.check.UpstreamCheck;
import com.sonmar.log.LogRegister;
import com.sonmar.metadata.Catalog;
import com.sonmar.metadata.CatalogEdit;
import com.sonmar.metadata.TableEntry;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Creates, alters and drops sources. Each method returns the new catalog, which the caller publishes. */
public record SourceCatalog(TaskServices services) {
    /** SQL truncates a longer identifier. */
    private static final int MAX_TABLE_NAME_BYTES = 63;

    /** Checks the connection, fixes the start offsets, and creates the source with its error table. */
    public Catalog createSource(String name, String tableName, Map<String, String> givenOptions) {
        SourceOptions.checkStorable(givenOptions);
        SourceOptions options = new SourceOptions(givenOptions);
        checkCreation(services.catalogs().readLatest(), name, tableName, options);
        TableIdentity sourceTable =
                checkUpstream(options, services.catalogs().readLatest().getTable(tableName));
        SourceStart start = ClientFactory.callWithClients(options, services.secrets(), SourceStart::readStart);
        TopicInspector.Topic topic = start.topic();
        int taskCount = Math.min(options.getTaskCount(), topic.partitionCount());
        Map<String, String> storedOptions = new HashMap<>(givenOptions);
        storedOptions.put("tasks", Integer.toString(taskCount));
        storedOptions.remove("start");
        String streamName = "kafka-" + UUID.randomUUID();
        ProgressRegister.commitRegisters(
                services,
                IntStream.range(0, taskCount)
                        .mapToObj(index -> new LogRegister(
                                TaskId.formatName(streamName, index),
                                1,
                                MessageCodec.encode(TaskProgress.EMPTY.toBuilder()
                                        .putPositions(Maps.filterKeys(
                                                start.positions(), partition -> partition % taskCount == index))
                                        .setSourceTable(sourceTable)
                                        .setUnreadSince(start.unreadSinceMillis())
                                        .buildProgress())))
                        .toList());
        // The cut's pin keeps the log from being trimmed past the error table's start positions.
        try (PinnedCut cut = services.cuts().resolveFreshCut()) {
            return services.catalogs().editCatalog(latest -> {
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

    /** Once the change is published, the log refuses every commit of the tasks with the earlier options. */
    public Catalog alterSource(String name, Map<String, String> changes) {
        for (String option : changes.keySet()) {
            if (SourceOptions.FIXED_NAMES.contains(option)) {
                throw SqlState.FEATURE_NOT_SUPPORTED.toException(
                        "option %s of a Kafka source cannot be changed", option);
            }
        }
        SourceOptions.checkStorable(changes);
        if (!Collections.disjoint(changes.keySet(), SourceOptions.CHECK_NAMES)) {
            Catalog latest = services.catalogs().readLatest();
            KafkaSource source = getSource(latest, name);
            checkUpstream(mergeOptions(source, changes), latest.getTable(source.tableId()));
        }
        return services.catalogs().editCatalog(latest -> {
            KafkaSource source = getSource(latest, name);
            return List.of(CatalogEdit.forObject(
                    source.withOptions(mergeOptions(source, changes).values())));
        });
    }

    /** Leaves the error table. A partial batch of an earlier release that the source has not finished is reported to {@code warn}. */
    public Catalog dropSource(String name, boolean ifExists, Consumer<String> warn) {
        Catalog latest = services.catalogs().readLatest();
        if (ifExists && findSource(latest, name).isEmpty()) {
            return latest;
        }
        KafkaSource source = getSource(latest, name);
        if (ProgressRegister.readProgresses(services, TaskId.listTasks(source)).values().stream()
                .anyMatch(progress -> !progress.partialBatches().isEmpty())) {
            warn.accept("the table may lack records of the source's last batch before the upgrade");
        }
        Catalog changed = services.catalogs().editCatalog(_ -> List.of(CatalogEdit.forRemoval(source.id())));
        try {
            services.cuts().publish(changed.getContentVersion());
            TaskId.listTasks(source).forEach(task -> new ProgressRegister(task, services).deleteRegisters());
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

    private static SourceOptions mergeOptions(KafkaSource source, Map<String, String> changes) {
        Map<String, String> merged = new HashMap<>(source.options());
        merged.putAll(changes);
        return new SourceOptions(merged);
    }

    private @Nullable TableIdentity checkUpstream(SourceOptions options, TableEntry table) {
        options.checkAddresses();
        return new UpstreamCheck(options, services.secrets()).checkSource(table.definition());
    }

    private static void checkCreation(Catalog catalog, String name, String tableName, SourceOptions options) {
        if (Utf8.encodedLength(getErrorTableName(name)) > MAX_TABLE_NAME_BYTES) {
            throw SqlState.INVALID_PARAMETER_VALUE.toException(
                    "the name of the source is too long: that of its table \"%s\" exceeds %d bytes",
                    getErrorTableName(name), MAX_TABLE_NAME_BYTES);
        }
        if (findSource(catalog, name).isPresent()) {
            throw SqlState.DUPLICATE_OBJECT.toException("Kafka source \"%s\" already exists", name);
        }
        if (!catalog.getTable(tableName).definition().isKeyed() && options.isDebezium()) {
            throw SqlState.INVALID_TABLE_DEFINITION.toException(
                    "Debezium events need a primary key, which table \"%s\" lacks", tableName);
        }
        if (catalog.getTable(tableName).definition().isVersioned() && options.isDebezium()) {
            throw SqlState.FEATURE_NOT_SUPPORTED.toException(
                    "table \"%s\" has a version_column, which Debezium's deletes lack; a Debezium source orders its events itself",
                    tableName);
        }
        TableDefinition errorTable = catalog.findTable(getErrorTableName(name))
                .map(TableEntry::definition)
                .filter(table -> !table.isKeyed() && table.columns().equals(ErrorTable.COLUMNS))
                .orElse(null);
        if (errorTable == null) {
            catalog.checkNameIsFree(getErrorTableName(name));
        } else if (!catalog.isSuperuser(catalog.getAccess(errorTable.id()).ownerId())) {
            throw SqlState.DUPLICATE_TABLE.toException(
                    "table \"%s\" already exists, and its owner, who is no superuser, would read the rejected records; drop or rename it",
                    errorTable.name());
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
