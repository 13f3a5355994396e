package com.sonmar.metadata.zookeeper;

import static java.util.Objects.requireNonNull;

import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/**
 * Hands the process's TLS context to ZooKeeper's client, which creates this class by name. The context that the client would
 * build itself always compares the certificate with the reverse DNS name of the server's address.
 */
public final class TlsContextSupplier implements Supplier<SSLContext> {
    private static volatile @Nullable SSLContext context;

    static void setContext(SSLContext processContext) {
        context = processContext;
    }

    @Override
    public SSLContext get() {
        return requireNonNull(context);
    }
}
