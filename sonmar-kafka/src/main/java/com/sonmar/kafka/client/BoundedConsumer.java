package com.sonmar.kafka.client;

import com.google.common.collect.Sets;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.SerializationException;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.Headers;
import org.apache.kafka.common.serialization.Deserializer;
import org.jspecify.annotations.Nullable;

/**
 * A consumer whose polls are limited by their decompressed bytes. Kafka's own limits count compressed bytes and records.
 *
 * <p>The deserializer throws at the limit. The consumer then returns the records before that one, and keeps it with the open
 * decompressor for the next poll.
 */
public final class BoundedConsumer implements AutoCloseable {
    private final Consumer<byte[], byte[]> consumer;
    private final int maxPollBytes;
    private long pollBytes;

    /** The part of {@link #pollBytes} that precedes the record which is being deserialized. */
    private long precedingBytes;

    /** The part of {@link #pollBytes} that keys and their headers take. */
    private long keyBytes;

    private long deferredBytes;

    /** A record's key and value have one {@code Headers} object, and no other record has it. */
    private @Nullable Headers lastHeaders;

    /** A poll exceeds {@code maxPollBytes} by at most one record, or by as much again in tombstones. */
    public BoundedConsumer(
            ClientFactory clients, Map<String, Object> defaultProperties, IsolationLevel isolation, int maxPollBytes) {
        this.maxPollBytes = maxPollBytes;
        consumer = clients.createConsumer(
                defaultProperties, isolation, new CountingDeserializer(true), new CountingDeserializer(false));
    }

    public static long getSizeInBytes(ConsumerRecord<byte[], byte[]> record) {
        return sumHeaderBytes(record.headers())
                + Math.max(0, record.serializedKeySize())
                + Math.max(0, record.serializedValueSize());
    }

    /** Returns the consumer, for every call but {@code poll}. */
    public Consumer<byte[], byte[]> getConsumer() {
        return consumer;
    }

    public ConsumerRecords<byte[], byte[]> pollRecords(Duration timeout) {
        pollBytes = 0;
        keyBytes = 0;
        deferredBytes = 0;
        return consumer.poll(timeout);
    }

    /** Returns the size of the record that the last poll has decompressed and kept for a later one, or 0. */
    public long getDeferredBytes() {
        return deferredBytes;
    }

    /** Frees what the consumer has fetched from {@code partition}, which a pause does not. Another partition must be assigned. */
    public void unassignPartition(TopicPartition partition) {
        consumer.assign(Set.copyOf(Sets.difference(consumer.assignment(), Set.of(partition))));
    }

    @Override
    public void close() {
        consumer.close(CloseOptions.timeout(Duration.ZERO));
    }

    private static long sumHeaderBytes(Headers headers) {
        long byteCount = 0;
        for (Header header : headers) {
            byteCount += RecordTruncator.HEADER_OVERHEAD_BYTES
                    + header.key().length()
                    + (header.value() == null ? 0 : header.value().length);
        }
        return byteCount;
    }

    /** Throws at a record's value if it can, because only then is its size known. */
    private final class CountingDeserializer implements Deserializer<byte[]> {
        private final boolean isKey;

        CountingDeserializer(boolean isKey) {
            this.isKey = isKey;
        }

        @Override
        @SuppressWarnings("ReferenceEquality")
        public byte[] deserialize(String topic, Headers headers, byte[] data) {
            if (headers != lastHeaders) {
                lastHeaders = headers;
                precedingBytes = pollBytes;
                pollBytes += sumHeaderBytes(headers);
            }
            pollBytes += data.length;
            if ((isKey ? keyBytes : precedingBytes) >= maxPollBytes) {
                deferredBytes = pollBytes - precedingBytes;
                throw new SerializationException("the poll has reached maxPollBytes");
            }
            if (isKey) {
                keyBytes += pollBytes - precedingBytes;
            }
            return data;
        }

        @Override
        public byte[] deserialize(String topic, byte[] data) {
            return data;
        }
    }
}
