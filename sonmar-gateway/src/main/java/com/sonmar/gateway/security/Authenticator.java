package com.sonmar.gateway.security;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.schema.CatalogObject.Account;
import com.sonmar.common.security.SecuritySettings;
import com.sonmar.common.settings.Settings;
import com.sonmar.coordinator.CutResolver;
import com.sonmar.metadata.CatalogStore;
import com.sonmar.pgwire.ScramVerifier;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Finds users and checks their passwords. A loopback cluster without TLS takes the user's name on trust. */
public final class Authenticator {
    private static final int MAX_CACHED_PASSWORD_COUNT = 10_000;

    private final CatalogStore catalogStore;
    private final CutResolver cutResolver;
    /** Null if no passwords are required. */
    private final @Nullable String adminVerifier;
    /** Digests of the verifier and password pairs that matched, which spare each HTTP request 4,096 rounds of hashing. */
    private final Cache<HashCode, Boolean> matchedDigests =
            Caffeine.newBuilder().maximumSize(MAX_CACHED_PASSWORD_COUNT).build();

    public Authenticator(CatalogStore catalogStore, CutResolver cutResolver, Settings settings) {
        this.catalogStore = catalogStore;
        this.cutResolver = cutResolver;
        adminVerifier = SecuritySettings.isSecured(settings)
                ? ScramVerifier.hashPassword(readAdminPassword(settings)).toText()
                : null;
    }

    public boolean requiresPassword() {
        return adminVerifier != null;
    }

    /** Returns the user's verifier, or a decoy, as of every account change acknowledged before the call. */
    public ScramVerifier findVerifier(String name) {
        return toVerifier(name, findLatestAccount(name).map(Account::verifier));
    }

    /** Returns a user whose password is already checked or not required, or throws SQLSTATE 28000. */
    public User getUser(String name) {
        return findLatestAccount(name)
                .map(Authenticator::toUser)
                .orElseThrow(() -> SqlState.INVALID_AUTHORIZATION_SPECIFICATION.toException(
                        "role \"%s\" does not exist; the built-in user is \"%s\"", name, User.ADMIN.name()));
    }

    /** Returns the user, or throws SQLSTATE 28P01. */
    public User authenticateUser(String name, String password) {
        if (!requiresPassword()) {
            return getUser(name);
        }
        Optional<Account> account = findLatestAccount(name);
        if (!matchesPassword(name, account.map(Account::verifier), password)) {
            throw ScramVerifier.toAuthenticationError(name);
        }
        return toUser(account.orElseThrow());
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

    private static User toUser(Account account) {
        return new User(account.id(), account.name());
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
                        "a gateway with TLS needs a password in the file that %s names", key);
            }
            return password;
        } catch (IOException e) {
            throw SqlState.CONFIG_FILE_ERROR.toException("cannot read %s, which %s names: %s", file, key, e);
        }
    }
}
