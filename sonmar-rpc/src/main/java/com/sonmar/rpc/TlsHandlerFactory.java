package com.sonmar.rpc;

import com.sonmar.common.error.SqlState;
import com.sonmar.common.security.ClusterTls;
import io.netty.channel.Channel;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLException;
import javax.net.ssl.TrustManager;

/**
 * Both ends must present a certificate of the cluster's authority. Host names are not compared, since any such certificate has full
 * access. Netty encrypts with BoringSSL, or with the JDK where that library cannot be loaded. See journal/processes-and-transport.md.
 */
final class TlsHandlerFactory {
    private final SslContext serverContext;
    private final SslContext clientContext;

    TlsHandlerFactory(ClusterTls tls) {
        KeyManager keyManager = tls.getKeyManagers()[0];
        TrustManager trustManager = tls.getTrustManagers()[0];
        try {
            serverContext = SslContextBuilder.forServer(keyManager)
                    .trustManager(trustManager)
                    .clientAuth(ClientAuth.REQUIRE)
                    .build();
            clientContext = SslContextBuilder.forClient()
                    .keyManager(keyManager)
                    .trustManager(trustManager)
                    .endpointIdentificationAlgorithm(null)
                    .build();
        } catch (SSLException e) {
            throw SqlState.CONFIG_FILE_ERROR.toException("cannot use the node's key for RPC: %s", e);
        }
    }

    SslHandler createHandler(Channel channel) {
        boolean isAccepted = channel.parent() != null;
        return (isAccepted ? serverContext : clientContext).newHandler(channel.alloc());
    }
}
