package com.sonmar.localcluster;

import com.google.common.net.InetAddresses;
import com.sonmar.common.security.SecuritySettings;
import com.sonmar.metadata.Role;
import java.io.IOException;
import java.io.OutputStream;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.SecureRandom;
import java.security.cert.Certificate;
import java.security.cert.X509Certificate;
import java.time.Period;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.util.Date;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/** A deployment's certificate authority and administrator password. Both are created once, so that hosts can be added later. */
public final class ClusterCredentials {
    public static final String CA_FILE = "ca.pem";
    public static final String ADMIN_PASSWORD_FILE = "admin-password";
    private static final String AUTHORITY_FILE = "authority.p12";
    public static final String HOST_KEY_FILE = "host.p12";
    private static final String KEY_ALIAS = "key";
    private static final char[] NO_PASSWORD = {};
    private static final Period VALIDITY = Period.ofYears(10);
    private static final Period MAX_CLOCK_SKEW = Period.ofDays(30);
    private static final SecureRandom RANDOM = new SecureRandom();

    private final Path directory;
    private final PrivateKey authorityKey;
    private final X509Certificate authority;

    /** Reads the credentials in {@code directory}, after creating those that are missing. */
    ClusterCredentials(Path directory) throws IOException, GeneralSecurityException {
        this.directory = directory;
        Path authorityFile = directory.resolve(AUTHORITY_FILE);
        if (!Files.exists(authorityFile)) {
            KeyPair keys = generateKeyPair();
            X500Principal name = new X500Principal("CN=Sonmar cluster " + UUID.randomUUID());
            X509v3CertificateBuilder builder = startCertificate(name, name, keys)
                    .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                    .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
            writeKeyStore(authorityFile, keys.getPrivate(), signCertificate(builder, keys.getPrivate()));
        }
        KeyStore store = KeyStore.getInstance(authorityFile.toFile(), NO_PASSWORD);
        authorityKey = (PrivateKey) store.getKey(KEY_ALIAS, NO_PASSWORD);
        authority = (X509Certificate) store.getCertificate(KEY_ALIAS);
        try (JcaPEMWriter writer = new JcaPEMWriter(Files.newBufferedWriter(directory.resolve(CA_FILE)))) {
            writer.writeObject(authority);
        }
        if (!Files.exists(directory.resolve(ADMIN_PASSWORD_FILE))) {
            Files.writeString(
                    PrivateFiles.createFile(directory.resolve(ADMIN_PASSWORD_FILE)),
                    new BigInteger(160, RANDOM).toString(Character.MAX_RADIX) + "\n");
        }
    }

    /** Writes a new key for {@code host}, and the other files that its nodes need. */
    void writeHostFiles(Path hostDirectory, String host, List<Role> roles)
            throws IOException, GeneralSecurityException {
        KeyPair keys = generateKeyPair();
        int nameType = InetAddresses.isInetAddress(host) ? GeneralName.iPAddress : GeneralName.dNSName;
        X509v3CertificateBuilder builder = startCertificate(
                        authority.getSubjectX500Principal(), new X500Principal("CN=Sonmar node"), keys)
                .addExtension(
                        Extension.authorityKeyIdentifier,
                        false,
                        new JcaX509ExtensionUtils().createAuthorityKeyIdentifier(authority.getPublicKey()))
                .addExtension(
                        Extension.subjectAlternativeName, false, new GeneralNames(new GeneralName(nameType, host)));
        writeKeyStore(hostDirectory.resolve(HOST_KEY_FILE), keys.getPrivate(), signCertificate(builder, authorityKey));
        Files.copy(directory.resolve(CA_FILE), hostDirectory.resolve(CA_FILE), StandardCopyOption.REPLACE_EXISTING);
        if (roles.contains(Role.GATEWAY)) {
            Files.copy(
                    directory.resolve(ADMIN_PASSWORD_FILE),
                    hostDirectory.resolve(ADMIN_PASSWORD_FILE),
                    StandardCopyOption.REPLACE_EXISTING);
        }
    }

    /** Returns the settings that name the files of {@link #writeHostFiles}, relative to the host's directory. */
    static Map<String, String> createSettings(Role role) {
        Map<String, String> settings = new HashMap<>(
                Map.of(SecuritySettings.KEY_STORE.key(), HOST_KEY_FILE, SecuritySettings.CA_FILE.key(), CA_FILE));
        if (role == Role.GATEWAY) {
            settings.put(SecuritySettings.ADMIN_PASSWORD_FILE.key(), ADMIN_PASSWORD_FILE);
        }
        return settings;
    }

    private static KeyPair generateKeyPair() throws GeneralSecurityException {
        KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
        generator.initialize(256);
        return generator.generateKeyPair();
    }

    private static X509v3CertificateBuilder startCertificate(X500Principal issuer, X500Principal subject, KeyPair keys)
            throws IOException, GeneralSecurityException {
        ZonedDateTime now = ZonedDateTime.now(ZoneOffset.UTC);
        return new JcaX509v3CertificateBuilder(
                        issuer,
                        new BigInteger(128, RANDOM),
                        Date.from(now.minus(MAX_CLOCK_SKEW).toInstant()),
                        Date.from(now.plus(VALIDITY).toInstant()),
                        subject,
                        keys.getPublic())
                .addExtension(
                        Extension.subjectKeyIdentifier,
                        false,
                        new JcaX509ExtensionUtils().createSubjectKeyIdentifier(keys.getPublic()));
    }

    private static X509Certificate signCertificate(X509v3CertificateBuilder builder, PrivateKey issuerKey)
            throws GeneralSecurityException {
        try {
            return new JcaX509CertificateConverter()
                    .getCertificate(builder.build(new JcaContentSignerBuilder("SHA256withECDSA").build(issuerKey)));
        } catch (OperatorCreationException e) {
            throw new GeneralSecurityException(e);
        }
    }

    private static void writeKeyStore(Path file, PrivateKey key, X509Certificate certificate)
            throws IOException, GeneralSecurityException {
        KeyStore store = KeyStore.getInstance("PKCS12");
        store.load(null, null);
        store.setKeyEntry(KEY_ALIAS, key, NO_PASSWORD, new Certificate[] {certificate});
        try (OutputStream output = Files.newOutputStream(PrivateFiles.createFile(file))) {
            store.store(output, NO_PASSWORD);
        }
    }
}
