package com.sonmar.gateway.security;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.hash.HashCode;
import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.settings.Settings;
import com.sonmar.gateway.GatewaySettings;
import com.sonmar.pgwire.ScramVerifier;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Hashtable;
import java.util.Map;
import java.util.UUID;
import javax.naming.Context;
import javax.naming.InvalidNameException;
import javax.naming.NameNotFoundException;
import javax.naming.NamingException;
import javax.naming.NamingSecurityException;
import javax.naming.directory.InitialDirContext;
import javax.naming.ldap.Rdn;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Checks passwords by a simple bind. TLS trusts the JDK's authorities, and checks the host name. */
final class LdapServer {
    private static final Logger LOGGER = LoggerFactory.getLogger(LdapServer.class);
    private static final String USER_PLACEHOLDER = "{user}";
    private static final String TIMEOUT_MILLIS = "10000";
    private static final int MAX_CACHED_PASSWORD_COUNT = 10_000;

    private final String url;
    private final String userDnTemplate;

    /** Keyed digests of the name and password pairs that matched, which spare each HTTP request a bind. */
    private final Cache<HashCode, Boolean> matchedDigests = Caffeine.newBuilder()
            .maximumSize(MAX_CACHED_PASSWORD_COUNT)
            .expireAfterWrite(Duration.ofMinutes(1))
            .build();

    private final HashFunction digestFunction =
            Hashing.hmacSha256(UUID.randomUUID().toString().getBytes(StandardCharsets.UTF_8));

    LdapServer(Settings settings) {
        url = settings.get(GatewaySettings.LDAP_URL);
        userDnTemplate = settings.get(GatewaySettings.LDAP_USER_DN);
        if (!url.matches("ldaps://[^/\\s]+/?|ldap://(localhost|127\\.0\\.0\\.1)(:\\d+)?/?")) {
            throw SqlState.CONFIG_FILE_ERROR.toException(
                    "%s is \"%s\"; expected ldaps://HOST[:PORT], or ldap:// with a loopback host",
                    GatewaySettings.LDAP_URL.key(), url);
        }
        if (!userDnTemplate.contains(USER_PLACEHOLDER)) {
            throw SqlState.CONFIG_FILE_ERROR.toException(
                    "%s is \"%s\", and must contain %s",
                    GatewaySettings.LDAP_USER_DN.key(), userDnTemplate, USER_PLACEHOLDER);
        }
    }

    /** Like {@link #checkPassword}, but accepts a password that has matched in the last minute. */
    void checkCachedPassword(String name, String password) {
        HashCode digest = digestFunction.hashUnencodedChars(name + "\0" + password);
        if (matchedDigests.getIfPresent(digest) == null) {
            checkPassword(name, password);
            matchedDigests.put(digest, true);
        }
    }

    /** Throws SQLSTATE 28P01 if the server refuses the password, and 57P03 if it does not answer. */
    @SuppressWarnings({"JdkObsolete", "BanJNDI"}) // JNDI takes a Hashtable, and no object is looked up.
    void checkPassword(String name, String password) {
        // A bind without a password is anonymous, and succeeds.
        if (password.isEmpty()) {
            throw ScramVerifier.toAuthenticationError(name);
        }
        try {
            new InitialDirContext(new Hashtable<>(Map.of(
                            Context.INITIAL_CONTEXT_FACTORY,
                            "com.sun.jndi.ldap.LdapCtxFactory",
                            Context.PROVIDER_URL,
                            url,
                            Context.SECURITY_AUTHENTICATION,
                            "simple",
                            Context.SECURITY_PRINCIPAL,
                            userDnTemplate.replace(USER_PLACEHOLDER, Rdn.escapeValue(name)),
                            Context.SECURITY_CREDENTIALS,
                            password,
                            "com.sun.jndi.ldap.connect.timeout",
                            TIMEOUT_MILLIS,
                            "com.sun.jndi.ldap.read.timeout",
                            TIMEOUT_MILLIS)))
                    .close();
        } catch (NamingSecurityException | InvalidNameException | NameNotFoundException e) {
            throw ScramVerifier.toAuthenticationError(name);
        } catch (NamingException e) {
            LOGGER.warn("A bind to {} failed: {}", url, e.toString());
            throw SqlState.CANNOT_CONNECT_NOW.toException(
                    "the LDAP server did not check the password of user \"%s\"; the gateway's log has the cause", name);
        }
    }
}
