package com.sonmar.kafka.client;

import com.google.common.reflect.Reflection;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.memory.HeapLimit;
import java.lang.reflect.Field;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.nio.ByteBuffer;
import java.util.List;
import org.apache.kafka.clients.ClientResponse;
import org.apache.kafka.clients.KafkaClient;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.memory.MemoryPool;
import org.apache.kafka.common.network.InvalidReceiveException;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.requests.FetchResponse;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the two allocations whose sizes a consumer takes from the broker's data: a response and a decompressed record. The consumer
 * has no option and no extension point for either, so this replaces two of its private fields.
 */
final class FetchInterceptor implements MemoryPool {
    private static final long MAX_RESPONSE_BYTES = HeapLimit.KAFKA_RESPONSE.getBytes();

    private final KafkaClient client;
    private final RecordTruncator truncator = new RecordTruncator();
    private int refusedResponseBytes;

    private FetchInterceptor(KafkaClient client) {
        this.client = client;
    }

    /** {@code consumer} has {@code group.protocol=classic}, and no connection yet. */
    static void installInterceptor(KafkaConsumer<?, ?> consumer) {
        try {
            Object networkClient = readField(readField(consumer, "delegate"), "client");
            FetchInterceptor interceptor = new FetchInterceptor((KafkaClient) readField(networkClient, "client"));
            Object selector = readField(interceptor.client, "selector");
            openField(selector, "memoryPool").set(selector, interceptor);
            openField(networkClient, "client")
                    .set(
                            networkClient,
                            Reflection.newProxy(
                                    KafkaClient.class,
                                    (_, method, arguments) -> interceptor.invokeClient(method, arguments)));
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("this version of kafka-clients has other private fields", e);
        }
    }

    /** The selector closes the connection after an exception, and does not report it. */
    @Override
    public ByteBuffer tryAllocate(int sizeBytes) {
        if (sizeBytes > MAX_RESPONSE_BYTES) {
            refusedResponseBytes = sizeBytes;
            throw new InvalidReceiveException("the response exceeds MAX_RESPONSE_BYTES");
        }
        return ByteBuffer.allocate(sizeBytes);
    }

    @Override
    public void release(ByteBuffer buffer) {}

    @Override
    public long size() {
        return Long.MAX_VALUE;
    }

    @Override
    public long availableMemory() {
        return Long.MAX_VALUE;
    }

    @Override
    public boolean isOutOfMemory() {
        return false;
    }

    /** The consumer reads the responses of a poll only after it has returned. */
    private @Nullable Object invokeClient(Method method, @Nullable Object @Nullable [] arguments) throws Throwable {
        Object result;
        try {
            result = method.invoke(client, arguments);
        } catch (InvocationTargetException e) {
            throw e.getTargetException();
        }
        if (method.getName().equals("poll")) {
            checkNoResponseRefused();
            ((List<?>) result).forEach(response -> truncateRecords((ClientResponse) response));
        }
        return result;
    }

    private void checkNoResponseRefused() {
        int responseBytes = refusedResponseBytes;
        refusedResponseBytes = 0;
        if (responseBytes > 0) {
            throw SqlState.OUT_OF_MEMORY.toException(
                    "a broker's response has %d bytes; the limit is %d, a quarter of the gateway's heap",
                    responseBytes, MAX_RESPONSE_BYTES);
        }
    }

    private void truncateRecords(ClientResponse response) {
        if (response.responseBody() instanceof FetchResponse fetch) {
            for (var topic : fetch.data().responses()) {
                for (var partition : topic.partitions()) {
                    if (partition.records() instanceof MemoryRecords records) {
                        partition.setRecords(truncator.truncateRecords(records));
                    }
                }
            }
        }
    }

    private static Object readField(Object owner, String name) throws ReflectiveOperationException {
        return openField(owner, name).get(owner);
    }

    private static Field openField(Object owner, String name) throws NoSuchFieldException {
        Field field = owner.getClass().getDeclaredField(name);
        field.setAccessible(true);
        return field;
    }
}
