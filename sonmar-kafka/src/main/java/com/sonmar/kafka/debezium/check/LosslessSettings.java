package com.sonmar.kafka.debezium.check;

import java.util.List;
import java.util.regex.Pattern;

/** The settings of Debezium 3.7's PostgreSQL connector, and of Kafka Connect, with which the events show every change exactly. The check refuses all others. */
final class LosslessSettings {
    private static final String JSON_CONVERTER = "org.apache.kafka.connect.json.JsonConverter";

    /** The REST API does not show a worker's defaults, so the connector must set its own converters. */
    static final List<Requirement> REQUIREMENTS = List.of(
            new Requirement("connector.class", "", "io.debezium.connector.postgresql.PostgresConnector"),
            new Requirement("plugin.name", "decoderbufs", "pgoutput"),
            new Requirement("key.converter", "", JSON_CONVERTER),
            new Requirement("key.converter.schemas.enable", "true", "true"),
            new Requirement("value.converter", "", JSON_CONVERTER),
            new Requirement("value.converter.schemas.enable", "true", "true"),
            new Requirement("value.converter.replace.null.with.default", "true", "false"),
            new Requirement("decimal.handling.mode", "precise", "string"),
            new Requirement("include.unknown.datatypes", "false", "true"),
            new Requirement("skipped.operations", "t", "none"),
            Requirement.ofDefault("snapshot.mode", "initial"),
            new Requirement("event.converting.failure.handling.mode", "warn", "fail"),
            Requirement.ofDefault("event.processing.failure.handling.mode", "fail"),
            Requirement.ofDefault("errors.tolerance", "none"),
            Requirement.ofDefault("extended.headers.enabled", "true"),
            Requirement.ofDefault("field.name.adjustment.mode", "none"),
            Requirement.ofDefault("lsn.flush.mode", "connector", "manual"),
            Requirement.ofDefault("money.fraction.digits", "2"),
            Requirement.ofDefault("producer.override.acks", "all", "-1"),
            Requirement.ofDefault("producer.override.enable.idempotence", "true"),
            Requirement.ofDefault("schema.refresh.mode", "columns_diff"),
            Requirement.ofDefault("slot.drop.on.stop", "false"),
            Requirement.ofDefault("snapshot.isolation.mode", "serializable", "repeatable_read"),
            Requirement.ofDefault("snapshot.query.mode", "select_all"),
            Requirement.ofDefault("time.precision.mode", "adaptive", "adaptive_time_microseconds"),
            Requirement.ofDefault("topic.naming.strategy", "io.debezium.schema.SchemaTopicNamingStrategy"),
            Requirement.ofDefault("unavailable.value.placeholder", "__debezium_unavailable_value"));

    /** Each has a list of the columns whose values it changes. The name of a hash also has its salt. */
    static final Pattern COLUMN_MAPPING = Pattern.compile("column\\.(mask|truncate)\\..+");

    /** {@link ConnectorConfig} evaluates these for the source's table, its columns and its topic. */
    private static final Pattern EVALUATED_NAMES = compileGlobs("""
            schema.include.list schema.exclude.list table.include.list table.exclude.list snapshot.include.collection.list
            column.include.list column.exclude.list column.mask.* column.truncate.* interval.handling.mode
            topic.prefix topic.delimiter transforms transforms.* predicates predicates.*""");

    /** No value of these drops or changes a row, or its effect shows in the database's catalog or in the events. */
    private static final Pattern UNRESTRICTED_NAMES = compileGlobs("""
            name tasks.max tasks.max.enforce config.action.reload *.plugin.version exactly.once.support transaction.boundary*
            offsets.storage.topic topic.creation.* header.converter header.converter.*
            key.converter.replace.null.with.default *.converter.schemas.cache.size *.converter.decimal.format
            errors.log.* errors.deadletterqueue.* errors.retry.* errors.max.retries retriable.restart.connector.wait.ms
            *.override.bootstrap.servers *.override.security.* *.override.sasl.* *.override.ssl.* *.override.client.id
            producer.override.batch.size producer.override.buffer.memory producer.override.compression.* producer.override.linger.ms
            producer.override.max.request.size producer.override.max.block.ms producer.override.*.timeout.ms
            database.hostname database.port database.user database.password database.dbname database.server.name database.ssl*
            database.tcpKeepAlive database.query.timeout.ms database.*Timeout database.ApplicationName database.targetServerType
            driver.ssl* driver.*Timeout driver.ApplicationName driver.targetServerType connection.validation.timeout.ms
            slot.name slot.failover slot.max.retries slot.retry.delay.ms status.update.interval.ms xmin.fetch.interval.ms
            flush.lsn.source lsn.flush.timeout.* publication.name publication.autocreate.mode publish.via.partition.root
            replica.identity.autoset.values table.ignore.builtin read.only
            snapshot.delay.ms snapshot.fetch.size snapshot.lock.timeout.ms snapshot.locking.mode snapshot.max.threads*
            snapshot.tables.order.by.row.count incremental.snapshot.chunk.size incremental.snapshot.watermarking.strategy
            streaming.delay.ms poll.interval.ms max.batch.size max.queue.size* query.fetch.size executor.shutdown.timeout.ms
            binary.handling.mode hstore.handling.mode schema.name.adjustment.mode tombstones.on.delete skip.messages.without.change
            column.propagate.source.type datatype.propagate.source.type include.schema.changes include.schema.comments
            provide.transaction.metadata message.prefix.* topic.cache.size topic.heartbeat.* topic.transaction schema.history.internal*
            heartbeat.* signal.* notification.* openlineage.* guardrail.* custom.metric.tags custom.sanitize.pattern statistics.metrics.enabled""");

    @SuppressWarnings("ArrayRecordComponent")
    record Requirement(String name, String defaultValue, String... allowedValues) {
        /** The first of {@code allowedValues} is the default. */
        static Requirement ofDefault(String name, String... allowedValues) {
            return new Requirement(name, allowedValues[0], allowedValues);
        }
    }

    private LosslessSettings() {}

    static boolean isKnownName(String name) {
        return REQUIREMENTS.stream().anyMatch(requirement -> requirement.name().equals(name))
                || EVALUATED_NAMES.matcher(name).matches()
                || UNRESTRICTED_NAMES.matcher(name).matches();
    }

    private static Pattern compileGlobs(String globs) {
        return Pattern.compile(globs.replace(".", "\\.").replace("*", ".*").replaceAll("\\s+", "|"));
    }
}
