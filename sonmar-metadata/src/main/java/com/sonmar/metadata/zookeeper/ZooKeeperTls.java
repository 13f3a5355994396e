package com.sonmar.metadata.zookeeper;

import com.sonmar.common.security.ClusterTls;
import com.sonmar.common.security.SecuritySettings;
import com.sonmar.common.settings.Settings;
import java.util.Map;
import org.apache.zookeeper.ClientCnxnSocketNetty;
import org.apache.zookeeper.client.ZKClientConfig;
import org.apache.zookeeper.server.auth.X509AuthenticationProvider;

/** Configures mutual TLS on ZooKeeper's client, quorum and election ports. As in RPC, the authority's signature alone admits a peer. */
final class ZooKeeperTls {
    private static final String CLIENT_PREFIX = "zookeeper.ssl.";
    private static final String QUORUM_PREFIX = "zookeeper.ssl.quorum.";

    private ZooKeeperTls() {}

    static ZKClientConfig createClientConfig(Settings settings) {
        ZKClientConfig config = new ZKClientConfig();
        ClusterTls.load(settings).ifPresent(tls -> {
            TlsContextSupplier.setContext(tls.getContext());
            config.setProperty(ZKClientConfig.SECURE_CLIENT, "true");
            config.setProperty(ZKClientConfig.ZOOKEEPER_CLIENT_CNXN_SOCKET, ClientCnxnSocketNetty.class.getName());
            config.setProperty(CLIENT_PREFIX + "context.supplier.class", TlsContextSupplier.class.getName());
            config.setProperty(CLIENT_PREFIX + "hostnameVerification", "false");
        });
        return config;
    }

    /** A ZooKeeper server takes its TLS configuration only as system properties. */
    static void setServerProperties(Settings settings) {
        System.setProperty("zookeeper.authProvider.x509", X509AuthenticationProvider.class.getName());
        getProperties(settings).forEach((name, value) -> {
            System.setProperty(CLIENT_PREFIX + name, value);
            System.setProperty(QUORUM_PREFIX + name, value);
        });
    }

    private static Map<String, String> getProperties(Settings settings) {
        return Map.of(
                "keyStore.location", settings.get(SecuritySettings.KEY_STORE),
                "keyStore.password", settings.get(SecuritySettings.KEY_STORE_PASSWORD),
                "keyStore.type", "PKCS12",
                "trustStore.location", settings.get(SecuritySettings.CA_FILE),
                "trustStore.type", "PEM",
                "clientAuth", "NEED",
                "hostnameVerification", "false",
                "clientHostnameVerification", "false");
    }
}
