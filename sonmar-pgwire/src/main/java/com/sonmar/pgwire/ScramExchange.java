package com.sonmar.pgwire;

import com.sonmar.common.error.SqlState;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The server's side of SCRAM-SHA-256, without channel binding.
 *
 * <pre>
 * AuthenticationSASL -> SASLInitialResponse -> AuthenticationSASLContinue -> SASLResponse -> AuthenticationSASLFinal
 * </pre>
 */
record ScramExchange(MessageReader reader, MessageWriter writer) {
    private static final int SASL = 10;
    private static final int SASL_CONTINUE = 11;
    private static final int SASL_FINAL = 12;
    private static final int MAX_MESSAGE_BYTES = 4096;
    private static final int NONCE_BYTES = 18;
    private static final Pattern CLIENT_FIRST = Pattern.compile("([ny],,)(n=[^,]*,r=([^,]+)(?:,.*)?)");
    private static final Pattern CLIENT_FINAL = Pattern.compile("(c=([^,]+),r=([^,]+)(?:,.*)?),p=([A-Za-z0-9+/]{43}=)");

    /** Returns if the client proves the password, and throws SQLSTATE 28P01 otherwise. */
    void authenticateUser(String userName, ScramVerifier verifier) {
        String mechanism = ScramVerifier.MECHANISM.getName();
        sendMessage(SASL, mechanism + "\0\0");
        MessageBody initial = readResponse();
        if (!initial.readString().equals(mechanism)) {
            throw SqlState.PROTOCOL_VIOLATION.toException("unsupported SASL mechanism; expected %s", mechanism);
        }
        Matcher clientFirst = matchMessage(CLIENT_FIRST, initial.readBytes(initial.readInt()));
        String nonce = clientFirst.group(3) + ScramVerifier.encodeBase64(ScramVerifier.createRandomBytes(NONCE_BYTES));
        String serverFirst = "r=" + nonce + "," + verifier.formatChallenge();
        sendMessage(SASL_CONTINUE, serverFirst);

        Matcher clientFinal = matchMessage(CLIENT_FINAL, readResponse().readRemainingBytes());
        String authMessage = String.join(",", clientFirst.group(2), serverFirst, clientFinal.group(1));
        if (!clientFinal
                        .group(2)
                        .equals(ScramVerifier.encodeBase64(clientFirst.group(1).getBytes(StandardCharsets.UTF_8)))
                || !clientFinal.group(3).equals(nonce)
                || !verifier.matchesProof(Base64.getDecoder().decode(clientFinal.group(4)), authMessage)) {
            throw ScramVerifier.toAuthenticationError(userName);
        }
        sendMessage(SASL_FINAL, "v=" + ScramVerifier.encodeBase64(verifier.createServerSignature(authMessage)));
    }

    private MessageBody readResponse() {
        char type = reader.readHeader();
        if (type != 'p') {
            throw SqlState.PROTOCOL_VIOLATION.toException(
                    "expected a SASL response, but the message has type 0x%02X", (int) type);
        }
        return reader.readBody(MAX_MESSAGE_BYTES);
    }

    private void sendMessage(int code, String data) {
        writer.writeAuthentication(code, data.getBytes(StandardCharsets.UTF_8));
        writer.flush();
    }

    private static Matcher matchMessage(Pattern pattern, byte[] message) {
        Matcher matcher = pattern.matcher(new String(message, StandardCharsets.UTF_8));
        if (!matcher.matches()) {
            throw SqlState.PROTOCOL_VIOLATION.toException("malformed SCRAM message");
        }
        return matcher;
    }
}
