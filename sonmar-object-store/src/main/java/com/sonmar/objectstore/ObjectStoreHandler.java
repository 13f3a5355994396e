package com.sonmar.objectstore;

import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.settings.Settings;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves path-style S3 requests with injected faults. {@code GET /_admin/faults} shows the faults, and {@code PUT
 * /_admin/faults?latency=20ms&failure-rate=0.1} changes the named ones.
 */
public final class ObjectStoreHandler implements HttpHandler {
    private static final Logger LOG = LoggerFactory.getLogger(ObjectStoreHandler.class);
    private static final String FAULTS_PATH = "/_admin/faults";

    private final S3Operations operations;
    private final FaultInjector faults;
    private final LongAdder readBytes = new LongAdder();

    public ObjectStoreHandler(Path dataDirectory, FaultInjector faults) {
        try {
            this.operations = new S3Operations(dataDirectory.toAbsolutePath());
        } catch (IOException e) {
            throw new SonmarException(
                    SqlState.IO_ERROR, "could not open the object store in " + dataDirectory + ": " + e, e);
        }
        this.faults = faults;
    }

    @Override
    public void handle(HttpExchange exchange) throws IOException {
        try (exchange) {
            S3Request request = S3Request.parse(exchange);
            if (exchange.getRequestURI().getPath().equals(FAULTS_PATH)) {
                administerFaults(request).send(exchange);
                return;
            }
            Futures.sleep(faults.drawLatency());
            FaultInjector.Failure failure = faults.drawFailure();
            try (S3Response response = failure == FaultInjector.Failure.ERROR
                    ? S3Error.SLOW_DOWN.toException("injected failure").toResponse()
                    : execute(request)) {
                // A client that is still sending would see a reset connection instead of the error.
                request.body().transferTo(OutputStream.nullOutputStream());
                if (failure == FaultInjector.Failure.LOST_REPLY) {
                    // Closing the exchange closes the connection too, but only an exception makes the server free it.
                    throw new IOException("injected lost reply");
                }
                response.send(exchange);
                if (request.method().equals("GET")) {
                    readBytes.add(response.length());
                }
            }
        }
    }

    /** Returns the total size of the bodies of all complete replies to {@code GET}. */
    long getReadBytes() {
        return readBytes.sum();
    }

    private S3Response execute(S3Request request) {
        try {
            return operations.execute(request);
        } catch (S3Error.RequestException e) {
            return e.toResponse();
        } catch (IOException e) {
            LOG.warn("{} of key {} failed", request.method(), request.key(), e);
            return S3Error.INTERNAL_ERROR.toException("%s", e).toResponse();
        }
    }

    private synchronized S3Response administerFaults(S3Request request) {
        if (request.method().equals("PUT")) {
            Map<String, String> values = new HashMap<>(faults.getFaults().toSettingValues());
            request.parameters().forEach((name, value) -> values.put("object-store." + name, value));
            Settings settings = new Settings(values);
            try {
                settings.validate(ObjectStoreSettings.ALL);
            } catch (SonmarException e) {
                return S3Error.INVALID_ARGUMENT
                        .toException("%s", e.getMessage())
                        .toResponse();
            }
            faults.setFaults(Faults.fromSettings(settings));
        } else if (!request.method().equals("GET")) {
            return S3Error.NOT_IMPLEMENTED
                    .toException("%s takes GET or PUT", FAULTS_PATH)
                    .toResponse();
        }
        String text = new TreeMap<>(faults.getFaults().toSettingValues())
                .entrySet().stream().map(entry -> entry + "\n").collect(Collectors.joining());
        return S3Response.ofBytes(200, "text/plain", text.getBytes(StandardCharsets.UTF_8));
    }
}
