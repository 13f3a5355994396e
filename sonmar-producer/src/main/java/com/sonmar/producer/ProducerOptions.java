package com.sonmar.producer;

import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Base64;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/** The settings of an {@link EventProducer}, which reads them when it is created. */
public final class ProducerOptions {
    int batchBytes = 4 << 20;
    int bufferBytes = 32 << 20;
    Duration requestTimeout = Duration.ofSeconds(15);
    Duration deliveryTimeout = Duration.ofMinutes(5);

    @Nullable
    String authorization;

    @Nullable
    SSLContext tlsContext;

    /** Sets the size at which a batch is full, and the size of all unacknowledged events at which {@code sendEvent} blocks. */
    public ProducerOptions setSizes(int newBatchBytes, int newBufferBytes) {
        if (newBatchBytes < 1 || newBufferBytes < newBatchBytes) {
            throw new IllegalArgumentException(
                    "batchBytes is " + newBatchBytes + "; expected 1 to bufferBytes, which is " + newBufferBytes);
        }
        batchBytes = newBatchBytes;
        bufferBytes = newBufferBytes;
        return this;
    }

    /** Sets the timeout of one attempt, and the time after which a batch is not retried. Retries must end while the cluster remembers the batch's key. */
    public ProducerOptions setTimeouts(Duration newRequestTimeout, Duration newDeliveryTimeout) {
        if (newRequestTimeout.toMillis() < 1
                || newDeliveryTimeout.isNegative()
                || newRequestTimeout.plus(newDeliveryTimeout).compareTo(Duration.ofMinutes(50)) > 0) {
            throw new IllegalArgumentException("requestTimeout " + newRequestTimeout + " and deliveryTimeout "
                    + newDeliveryTimeout + " must be positive, with a sum of at most 50 minutes");
        }
        requestTimeout = newRequestTimeout;
        deliveryTimeout = newDeliveryTimeout;
        return this;
    }

    public ProducerOptions setCredentials(String user, String password) {
        authorization =
                "Basic " + Base64.getEncoder().encodeToString((user + ":" + password).getBytes(StandardCharsets.UTF_8));
        return this;
    }

    /** Sets a context that trusts the cluster's certificate authority. */
    public ProducerOptions setTlsContext(SSLContext context) {
        tlsContext = context;
        return this;
    }
}
