package com.sonmar.common.security;

import com.sonmar.common.error.SqlState;
import com.sonmar.common.settings.Settings;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import javax.net.ssl.KeyManager;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;

/** A node's key and the cluster's certificate authorities. */
public final class ClusterTls {
    private final KeyManager[] keyManagers;
    private final TrustManager[] trustManagers;
    private final List<Certificate> authorities;
    private final SSLContext context;

    private ClusterTls(KeyManager[] keyManagers, Path caFile) throws IOException, GeneralSecurityException {
        this.keyManagers = keyManagers;
        try (InputStream input = Files.newInputStream(caFile)) {
            authorities = List.copyOf(CertificateFactory.getInstance("X.509").generateCertificates(input));
        }
        if (authorities.isEmpty()) {
            throw new GeneralSecurityException("the file has no certificate");
        }
        trustManagers = createTrustManagers(authorities);
        context = SSLContext.getInstance("TLS");
        context.init(keyManagers, trustManagers, null);
    }

    /** Returns nothing for a cluster without TLS. */
    public static Optional<ClusterTls> load(Settings settings) {
        if (!SecuritySettings.isSecured(settings)) {
            return Optional.empty();
        }
        String keyStore = settings.get(SecuritySettings.KEY_STORE);
        char[] password = settings.get(SecuritySettings.KEY_STORE_PASSWORD).toCharArray();
        try {
            KeyManagerFactory keys = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
            keys.init(KeyStore.getInstance(new File(keyStore), password), password);
            return Optional.of(loadAuthorities(keys.getKeyManagers(), Path.of(settings.get(SecuritySettings.CA_FILE))));
        } catch (IOException | GeneralSecurityException | IllegalArgumentException e) {
            throw SqlState.CONFIG_FILE_ERROR.toException("cannot read the key store %s: %s", keyStore, e);
        }
    }

    /** Returns the context of a client, which trusts the authorities in {@code caFile} and has no key. */
    public static SSLContext createClientContext(Path caFile) {
        return loadAuthorities(new KeyManager[0], caFile).context;
    }

    /** Returns a context that presents the node's certificate and trusts only the cluster's authorities. */
    public SSLContext getContext() {
        return context;
    }

    public KeyManager[] getKeyManagers() {
        return keyManagers.clone();
    }

    /** Trusts only the cluster's authorities. */
    public TrustManager[] getTrustManagers() {
        return trustManagers.clone();
    }

    /** Trusts the cluster's authorities and the JDK's, for a server that may be inside or outside the cluster. */
    public TrustManager[] createTrustManagersWithDefaults() {
        try {
            TrustManagerFactory defaults = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
            defaults.init((KeyStore) null);
            List<Certificate> trusted = new ArrayList<>(authorities);
            trusted.addAll(List.of(((X509TrustManager) defaults.getTrustManagers()[0]).getAcceptedIssuers()));
            return createTrustManagers(trusted);
        } catch (IOException | GeneralSecurityException e) {
            throw SqlState.CONFIG_FILE_ERROR.toException("cannot read the JDK's trust store: %s", e);
        }
    }

    private static ClusterTls loadAuthorities(KeyManager[] keyManagers, Path caFile) {
        try {
            return new ClusterTls(keyManagers, caFile);
        } catch (IOException | GeneralSecurityException e) {
            throw SqlState.CONFIG_FILE_ERROR.toException(
                    "cannot read the certificate authorities in %s: %s", caFile, e);
        }
    }

    private static TrustManager[] createTrustManagers(List<Certificate> certificates)
            throws IOException, GeneralSecurityException {
        KeyStore store = KeyStore.getInstance("PKCS12");
        store.load(null, null);
        for (Certificate certificate : certificates) {
            store.setCertificateEntry(Integer.toString(store.size()), certificate);
        }
        TrustManagerFactory factory = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
        factory.init(store);
        return factory.getTrustManagers();
    }
}
