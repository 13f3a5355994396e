package com.sonmar.kafka.client;

import com.google.common.base.Throwables;
import com.google.common.collect.Maps;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import java.nio.file.FileSystemException;
import java.security.GeneralSecurityException;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.config.ConfigException;
import org.apache.kafka.common.serialization.Deserializer;

/** Creates a source's Kafka clients, and keeps the content of its secret files out of their errors. */
public final class ClientFactory {
    private final SourceOptions options;
    private final Map<String, String> referencesByProperty;
    private final Map<String, Object> properties = new HashMap<>(
            Map.of("enable.metrics.push", "false", "request.timeout.ms", "10000", "default.api.timeout.ms", "10000"));

    private ClientFactory(SourceOptions options, ClientSecrets secrets) {
        this.options = options;
        Map<String, String> given = SourceOptions.selectClientProperties(options.values());
        referencesByProperty = new TreeMap<>(Maps.filterValues(given, ClientSecrets::isReference));
        properties.put("bootstrap.servers", options.getBrokers());
        given.forEach((name, value) -> properties.put(name, secrets.resolveValue(value)));
    }

    /** Reads the secret files and calls {@code action}. Its failure becomes an exception without a cause or a secret. */
    public static <T> T callWithClients(
            SourceOptions options, ClientSecrets secrets, Function<ClientFactory, T> action) {
        ClientFactory clients = new ClientFactory(options, secrets);
        try {
            return action.apply(clients);
        } catch (SonmarException e) {
            throw e.getState().toException("%s", clients.redactSecrets(String.valueOf(e.getMessage())));
        } catch (RuntimeException e) {
            throw SqlState.SYSTEM_ERROR.toException(
                    "%s", clients.redactSecrets(Throwables.getRootCause(e).toString()));
        }
    }

    public SourceOptions getOptions() {
        return options;
    }

    Admin createAdmin() {
        return createClient(() -> Admin.create(properties));
    }

    /** The consumer joins no group, and fails at an offset that retention has deleted. */
    KafkaConsumer<byte[], byte[]> createConsumer(
            Map<String, Object> defaultProperties,
            IsolationLevel isolation,
            Deserializer<byte[]> keyDeserializer,
            Deserializer<byte[]> valueDeserializer) {
        Map<String, Object> merged = new HashMap<>(defaultProperties);
        merged.put("receive.buffer.bytes", -1);
        merged.putAll(properties);
        merged.put("enable.auto.commit", false);
        merged.put("auto.offset.reset", "none");
        merged.put("isolation.level", isolation.toString());
        merged.put("allow.auto.create.topics", false);
        merged.put("group.protocol", "classic");
        var consumer = createClient(() -> new KafkaConsumer<>(merged, keyDeserializer, valueDeserializer));
        FetchInterceptor.installInterceptor(consumer);
        return consumer;
    }

    private <T> T createClient(Supplier<T> constructor) {
        try {
            return constructor.get();
        } catch (KafkaException e) {
            Throwable cause = Throwables.getRootCause(e);
            throw SqlState.INVALID_PARAMETER_VALUE.toException(
                    "invalid Kafka client options: %s",
                    mayQuoteSecret(cause)
                            ? "the client's %s is omitted, because it may quote a secret; check %s"
                                    .formatted(cause.getClass().getSimpleName(), referencesByProperty)
                            : cause.getMessage());
        }
    }

    /** A parser quotes arbitrary fragments of its input, which no search for the secret would find. */
    private boolean mayQuoteSecret(Throwable cause) {
        return switch (cause) {
            case FileSystemException _, GeneralSecurityException _ -> false;
            case ConfigException _ ->
                referencesByProperty.keySet().stream().anyMatch(String.valueOf(cause.getMessage())::contains);
            default -> !referencesByProperty.isEmpty();
        };
    }

    public String redactSecrets(String message) {
        String redacted = message;
        for (var entry : referencesByProperty.entrySet()) {
            String secret = String.valueOf(properties.get(entry.getKey())).strip();
            redacted = secret.isEmpty() ? redacted : redacted.replace(secret, entry.getValue());
        }
        return redacted;
    }
}
