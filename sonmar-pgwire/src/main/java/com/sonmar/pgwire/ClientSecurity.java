package com.sonmar.pgwire;

import java.util.function.Function;
import javax.net.ssl.SSLContext;

/**
 * Makes a server require TLS and a SCRAM-SHA-256 password.
 *
 * @param verifierLookup returns a decoy for a user name that cannot log in; it may block
 */
public record ClientSecurity(SSLContext tlsContext, Function<String, ScramVerifier> verifierLookup) {}
