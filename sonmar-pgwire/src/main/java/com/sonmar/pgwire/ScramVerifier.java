package com.sonmar.pgwire;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.hash.Hashing;
import com.ongres.scram.common.ScramFunctions;
import com.ongres.scram.common.ScramMechanism;
import com.ongres.scram.common.StringPreparation;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.Base64;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** What a server stores of a SCRAM-SHA-256 password (RFC 5802), in PostgreSQL's text form. */
public final class ScramVerifier {
    public static final String PREFIX = "SCRAM-SHA-256$";
    static final ScramMechanism MECHANISM = ScramMechanism.SCRAM_SHA_256;

    private static final Pattern TEXT =
            Pattern.compile(Pattern.quote(PREFIX) + "([1-9]\\d{0,5}):([^$]+)\\$([^:]{44}):(.{44})");
    private static final int ITERATION_COUNT = 4096;
    private static final int SALT_BYTES = 16;
    private static final int KEY_BYTES = 32;
    private static final SecureRandom RANDOM = new SecureRandom();
    private static final byte[] DECOY_SECRET = createRandomBytes(KEY_BYTES);

    private final int iterationCount;
    private final byte[] salt;
    private final byte[] storedKey;
    private final byte[] serverKey;

    private ScramVerifier(int iterationCount, byte[] salt, byte[] storedKey, byte[] serverKey) {
        this.iterationCount = iterationCount;
        this.salt = salt;
        this.storedKey = storedKey;
        this.serverKey = serverKey;
    }

    public static ScramVerifier hashPassword(String password) {
        return hashPassword(password, createRandomBytes(SALT_BYTES), ITERATION_COUNT)
                .orElseThrow(() -> SqlState.INVALID_PARAMETER_VALUE.toException(
                        "the password has only characters that SASLprep (RFC 4013) removes"));
    }

    public static SonmarException toAuthenticationError(String userName) {
        return SqlState.INVALID_PASSWORD.toException("password authentication failed for user \"%s\"", userName);
    }

    /** Returns a verifier that no password matches. Its salt is stable, so that a client cannot tell that the user is unknown. */
    public static ScramVerifier createDecoy(String userName) {
        byte[] salt =
                Hashing.hmacSha256(DECOY_SECRET).hashUnencodedChars(userName).asBytes();
        return new ScramVerifier(
                ITERATION_COUNT,
                Arrays.copyOf(salt, SALT_BYTES),
                createRandomBytes(KEY_BYTES),
                createRandomBytes(KEY_BYTES));
    }

    /** Parses what {@link #toText} returns, which is also what psql's {@code \password} sends. */
    public static ScramVerifier parseText(String text) {
        Matcher matcher = TEXT.matcher(text);
        Base64.Decoder base64 = Base64.getDecoder();
        try {
            checkArgument(matcher.matches());
            return new ScramVerifier(
                    Integer.parseInt(matcher.group(1)),
                    base64.decode(matcher.group(2)),
                    base64.decode(matcher.group(3)),
                    base64.decode(matcher.group(4)));
        } catch (IllegalArgumentException e) {
            throw SqlState.INVALID_PARAMETER_VALUE.toException(
                    "malformed SCRAM verifier; expected %sITERATIONS:SALT$STORED_KEY:SERVER_KEY", PREFIX);
        }
    }

    public String toText() {
        return PREFIX + iterationCount + ":" + encodeBase64(salt) + "$" + encodeBase64(storedKey) + ":"
                + encodeBase64(serverKey);
    }

    public boolean matchesPassword(String password) {
        return hashPassword(password, salt, iterationCount)
                .filter(other -> MessageDigest.isEqual(storedKey, other.storedKey))
                .isPresent();
    }

    /** Returns the attributes of the server-first-message that follow the nonce. */
    String formatChallenge() {
        return "s=" + encodeBase64(salt) + ",i=" + iterationCount;
    }

    boolean matchesProof(byte[] proof, String authMessage) {
        return proof.length == KEY_BYTES && ScramFunctions.verifyClientProof(MECHANISM, proof, storedKey, authMessage);
    }

    byte[] createServerSignature(String authMessage) {
        return ScramFunctions.serverSignature(MECHANISM, serverKey, authMessage);
    }

    static byte[] createRandomBytes(int length) {
        byte[] bytes = new byte[length];
        RANDOM.nextBytes(bytes);
        return bytes;
    }

    static String encodeBase64(byte[] bytes) {
        return Base64.getEncoder().encodeToString(bytes);
    }

    /** Returns nothing for a password that is empty after normalization. */
    private static Optional<ScramVerifier> hashPassword(String password, byte[] salt, int iterationCount) {
        byte[] salted;
        try {
            salted = ScramFunctions.saltedPassword(
                    MECHANISM, StringPreparation.POSTGRESQL_PREPARATION, password.toCharArray(), salt, iterationCount);
        } catch (IllegalArgumentException e) {
            return Optional.empty();
        }
        return Optional.of(new ScramVerifier(
                iterationCount,
                salt,
                ScramFunctions.storedKey(MECHANISM, ScramFunctions.clientKey(MECHANISM, salted)),
                ScramFunctions.serverKey(MECHANISM, salted)));
    }
}
