package com.sonmar.pgwire;

import com.sonmar.common.error.SonmarException;
import java.net.InetAddress;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/**
 * Makes a server require a password: by SCRAM-SHA-256, or in clear text if another server checks it.
 *
 * @param tlsContext if present, the server also requires TLS
 * @param verifierLookup returns nothing for a user who needs no password, and a decoy for one who cannot log in; it may block
 * @param passwordCheckLookup returns a check that throws for an incorrect password, if that takes the place of the user's verifier; both may block
 */
public record ClientSecurity(
        @Nullable SSLContext tlsContext,
        Function<String, Optional<ScramVerifier>> verifierLookup,
        Function<String, Optional<Consumer<String>>> passwordCheckLookup,
        LoginListener loginListener) {
    static final ClientSecurity NONE =
            new ClientSecurity(null, _ -> Optional.empty(), _ -> Optional.empty(), (_, _, _, _) -> {});

    /** Receives each login. */
    @FunctionalInterface
    public interface LoginListener {
        /** {@code error} is null if the login has succeeded. */
        void onLogin(String userName, InetAddress address, int processId, @Nullable SonmarException error);
    }
}
