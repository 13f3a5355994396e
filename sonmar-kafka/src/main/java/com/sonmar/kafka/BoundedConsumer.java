package com.sonmar.kafka;

import java.time.Duration;
import java.util.Map;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.common.IsolationLevel;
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
final class BoundedConsumer implements AutoCloseable {
    private final Consumer<byte[], byte[]> consumer;
    private final int maxPollBytes;
    private long pollBytes;

    /** A poll exceeds {@code maxPollBytes} by at most one record. */
    BoundedConsumer(
            ClientFactory clients, Map<String, Object> defaultProperties, IsolationLevel isolation, int maxPollBytes) {
        this.maxPollBytes = maxPollBytes;
        consumer = clients.createConsumer(defaultProperties, isolation, new CountingDeserializer());
    }

    static long getSizeInBytes(ConsumerRecord<byte[], byte[]> record) {
        return sumHeaderBytes(record.headers())
                + Math.max(0, record.serializedKeySize())
                + Math.max(0, record.serializedValueSize());
    }

    /** Returns the consumer, for every call but {@code poll}. */
    Consumer<byte[], byte[]> getConsumer() {
        return consumer;
    }

    ConsumerRecords<byte[], byte[]> pollRecords(Duration timeout) {
        pollBytes = 0;
        return consumer.poll(timeout);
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

    private final class CountingDeserializer implements Deserializer<byte[]> {
        /** A record's key and value have one {@code Headers} object, and no other record has it. */
        private @Nullable Headers lastHeaders;

        @Override
        @SuppressWarnings("ReferenceEquality")
        public byte[] deserialize(String topic, Headers headers, byte[] data) {
            if (headers != lastHeaders) {
                if (pollBytes >= maxPollBytes) {
                    throw new SerializationException("the poll has reached maxPollBytes");
                }
                lastHeaders = headers;
                pollBytes += sumHeaderBytes(headers);
            }
            return deserialize(topic, data);
        }

        @Override
        public byte[] deserialize(String topic, byte[] data) {
            pollBytes += data.length;
            return data;
        }
    }
}
