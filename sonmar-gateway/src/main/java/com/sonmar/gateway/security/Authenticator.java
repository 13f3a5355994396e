package com.sonmar.gateway.security;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.CatalogObject.Account;
import com.sonmar.common.security.RoleFlag;
import com.sonmar.common.security.SecuritySettings;
import com.sonmar.common.settings.Settings;
import com.sonmar.coordinator.CutResolver;
import com.sonmar.gateway.GatewaySettings;
import com.sonmar.metadata.CatalogStore;
import com.sonmar.pgwire.ScramVerifier;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Finds users and checks their passwords. On a loopback cluster without TLS, a user who has no password needs none. */
public final class Authenticator {
    private static final int MAX_CACHED_PASSWORD_COUNT = 10_000;

    private final CatalogStore catalogStore;
    private final CutResolver cutResolver;
    private final boolean isSecured;
    private final @Nullable LdapServer ldapServer;
    private final String ldapRoleName;
    /** Null if the built-in user has no password. */
    private final @Nullable String adminVerifier;
    /** Digests of the verifier and password pairs that matched, which spare each HTTP request 4,096 rounds of hashing. */
    private final Cache<HashCode, Boolean> matchedDigests =
            Caffeine.newBuilder().maximumSize(MAX_CACHED_PASSWORD_COUNT).build();

    public Authenticator(CatalogStore catalogStore, CutResolver cutResolver, Settings settings) {
        this.catalogStore = catalogStore;
        this.cutResolver = cutResolver;
        isSecured = SecuritySettings.isSecured(settings);
        ldapServer = settings.get(GatewaySettings.LDAP_URL).isEmpty() ? null : new LdapServer(settings);
        ldapRoleName = settings.get(GatewaySettings.LDAP_ROLE);
        adminVerifier = isSecured
                        || !settings.get(SecuritySettings.ADMIN_PASSWORD_FILE).isEmpty()
                ? ScramVerifier.hashPassword(readAdminPassword(settings)).toText()
                : null;
    }

    public boolean hasAdminPassword() {
        return adminVerifier != null;
    }

    /** Returns the user's verifier or a decoy, as of every account change acknowledged before the call, or nothing if the user needs no password. */
    public Optional<ScramVerifier> findVerifier(String name) {
        Optional<String> verifier = findLatestAccount(name).map(Account::verifier);
        return requiresPassword(verifier) ? Optional.of(toVerifier(name, verifier)) : Optional.empty();
    }

    /** Returns the check of the password of a user who signs in through LDAP. */
    public Optional<Consumer<String>> findPasswordCheck(String name) {
        return Optional.ofNullable(ldapServer)
                .filter(_ -> usesLdap(findLatestAccount(name)))
                .map(server -> password -> server.checkPassword(name, password));
    }

    private boolean usesLdap(Optional<Account> account) {
        Roles roles = new Roles(catalogStore.getCached());
        return account.flatMap(user -> roles.findRole(ldapRoleName).filter(role -> roles.isMember(user, role.id())))
                .isPresent();
    }

    /** Returns a user whose password is already checked or not required, or throws SQLSTATE 28000. */
    public User getUser(String name) {
        return toUser(name, findLatestAccount(name));
    }

    private static User toUser(String name, Optional<Account> account) {
        if (account.filter(found -> found.hasFlag(RoleFlag.NOLOGIN)).isPresent()) {
            throw SqlState.INVALID_AUTHORIZATION_SPECIFICATION.toException(
                    "role \"%s\" is not permitted to log in", name);
        }
        return account.map(found -> new User(found.id(), found.name()))
                .orElseThrow(() -> SqlState.INVALID_AUTHORIZATION_SPECIFICATION.toException(
                        "role \"%s\" does not exist; the built-in user is \"%s\"", name, User.ADMIN.name()));
    }

    /** Returns the user, or throws SQLSTATE 28P01. */
    public User authenticateUser(String name, String password) {
        Optional<Account> account = findLatestAccount(name);
        Optional<String> verifier = account.map(Account::verifier);
        if (ldapServer != null && usesLdap(account)) {
            ldapServer.checkCachedPassword(name, password);
        } else if (requiresPassword(verifier) && !matchesPassword(name, verifier, password)) {
            throw ScramVerifier.toAuthenticationError(name);
        }
        return toUser(name, account);
    }

    private boolean requiresPassword(Optional<String> verifier) {
        return isSecured || verifier.isPresent();
    }

    private boolean matchesPassword(String name, Optional<String> verifier, String password) {
        HashCode digest = Hashing.sha256().hashUnencodedChars(verifier.orElse("") + "\0" + password);
        if (matchedDigests.getIfPresent(digest) == null) {
            if (!toVerifier(name, verifier).matchesPassword(password)) {
                return false;
            }
            matchedDigests.put(digest, true);
        }
        return true;
    }

    private static ScramVerifier toVerifier(String name, Optional<String> text) {
        return text.map(ScramVerifier::parseText).orElseGet(() -> ScramVerifier.createDecoy(name));
    }

    /** An account change ends with a barrier, so a fresh cut brings it into this gateway's catalog. */
    private Optional<Account> findLatestAccount(String name) {
        if (name.equals(User.ADMIN.name())) {
            return Optional.of(new Account(User.ADMIN.id(), name, adminVerifier, true, Map.of()));
        }
        cutResolver.resolveFreshCut().close();
        return catalogStore.getCached().findAccount(name).filter(_ -> !name.equals(Account.PUBLIC_NAME));
    }

    private static String readAdminPassword(Settings settings) {
        String file = settings.get(SecuritySettings.ADMIN_PASSWORD_FILE);
        String key = SecuritySettings.ADMIN_PASSWORD_FILE.key();
        try {
            String password =
                    file.isEmpty() ? "" : Files.readString(Path.of(file)).strip();
            if (password.isEmpty()) {
                throw SqlState.CONFIG_FILE_ERROR.toException(
                        "the gateway needs a password in the file that %s names", key);
            }
            return password;
        } catch (IOException e) {
            throw SqlState.CONFIG_FILE_ERROR.toException("cannot read %s, which %s names: %s", file, key, e);
        }
    }
}
