package com.sonmar.pgwire;

import java.util.Optional;
import java.util.function.Function;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/**
 * Makes a server require a SCRAM-SHA-256 password.
 *
 * @param tlsContext if present, the server also requires TLS
 * @param verifierLookup returns nothing for a user who needs no password, and a decoy for one who cannot log in; it may block
 */
public record ClientSecurity(
        @Nullable SSLContext tlsContext, Function<String, Optional<ScramVerifier>> verifierLookup) {
    static final ClientSecurity NONE = new ClientSecurity(null, _ -> Optional.empty());
}
