package com.sonmar.pgwire;

import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;
import com.sonmar.common.memory.MemoryReservation;
import com.sonmar.functions.format.CopyOptions;
import com.sonmar.pgwire.PgwireServer.CancelKey;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import javax.net.ssl.SSLSocket;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One connection's message loop.
 *
 * <pre>
 * start-up:  [SSLRequest | GSSENCRequest]* (StartupMessage [ScramExchange] | CancelRequest)
 * simple:    Query -> results, or an error -> ReadyForQuery
 * extended:  (Parse | Bind | Describe | Execute | Close | Flush)* Sync -> ReadyForQuery;
 *            after an error, messages are skipped until Sync
 * </pre>
 */
final class Connection implements Client {
    private static final Logger LOGGER = LoggerFactory.getLogger(Connection.class);
    private static final int PROTOCOL_MAJOR_VERSION = 3;
    private static final int CANCEL_REQUEST_CODE = 80_877_102;
    private static final int SSL_REQUEST_CODE = 80_877_103;
    private static final int GSS_REQUEST_CODE = 80_877_104;
    private static final int CLEARTEXT_PASSWORD_CODE = 3;
    private static final int MAX_STARTUP_BYTES = 10_000;
    private static final int STARTUP_TIMEOUT_MILLIS = 60_000;
    private static final Duration TERMINATION_TIMEOUT = Duration.ofSeconds(5);

    private final CancelKey key;
    private final ConnectionCanceler cancellation;
    private final int maxMessageBytes;
    // The TLS handshake replaces these, before any other thread uses them.
    private Socket socket;
    private ReadAheadInputStream input;
    private MessageReader reader;
    private MessageWriter writer;

    private final PreparedStatements statements = new PreparedStatements();
    private final ActivityTracker activity = new ActivityTracker();
    private Runnable inputExhaustedListener = () -> {};
    private Runnable outputFlushListener = () -> {};
    private MemoryReservation messageMemory = () -> {};
    private @Nullable StallWatchdog resultWatchdog;
    /** Throws if the verifier that the client has matched is no longer its user's. */
    private Runnable verifierCheck = () -> {};

    /** Takes the error of the login, or null for its success. It has no effect outside a login. */
    private Consumer<@Nullable SonmarException> loginReporter = _ -> {};

    private Map<String, String> reportedParameters = Map.of();
    private Runnable copyStartListener = () -> {};
    private boolean skippingUntilSync;
    private volatile @Nullable SonmarException terminationError;

    Connection(Socket socket, CancelKey key, ConnectionCanceler cancellation, int maxMessageBytes) throws IOException {

        this.key = key;
        this.cancellation = cancellation;
        this.maxMessageBytes = maxMessageBytes;
        openStreams(socket);
    }

    /** Drops any buffered input, so that plain text sent before a TLS handshake is never taken as encrypted. */
    private void openStreams(Socket newSocket) throws IOException {
        socket = newSocket;
        input = new ReadAheadInputStream(socket.getInputStream());
        reader = new MessageReader(input, cancellation, () -> inputExhaustedListener.run());
        writer = new MessageWriter(socket.getOutputStream(), cancellation, () -> outputFlushListener.run());
    }

    /** Returns the start-up message, or null if the connection was a CancelRequest or has been refused. */
    @Nullable
    StartupMessage readStartup(ClientSecurity security, Consumer<CancelKey> cancelHandler) throws IOException {
        socket.setSoTimeout(STARTUP_TIMEOUT_MILLIS);
        try {
            while (true) {
                reader.readLength();
                MessageBody body = reader.readBody(MAX_STARTUP_BYTES);
                int code = body.readInt();
                if (code == SSL_REQUEST_CODE && security.tlsContext() != null && !(socket instanceof SSLSocket)) {
                    writer.answerEncryptionRequest('S');
                    openStreams(security.tlsContext().getSocketFactory().createSocket(socket, null, true));
                } else if (code == SSL_REQUEST_CODE || code == GSS_REQUEST_CODE) {
                    writer.answerEncryptionRequest('N');
                } else if (code == CANCEL_REQUEST_CODE) {
                    cancelHandler.accept(new CancelKey(body.readInt(), body.readInt()));
                    return null;
                } else {
                    StartupMessage startup = negotiateVersion(code >>> 16, code & 0xffff, body);
                    loginReporter = error -> {
                        loginReporter = _ -> {};
                        security.loginListener()
                                .onLogin(startup.user(), socket.getInetAddress(), key.processId(), error);
                    };
                    authenticateUser(startup.user(), security);
                    socket.setSoTimeout(0);
                    return startup;
                }
            }
        } catch (SonmarException e) {
            sendFatalError(e);
            return null;
        }
    }

    /** Serves messages until the client terminates. */
    void runSession(SessionFactory sessionFactory, StartupMessage startup) {
        try (Session session =
                        sessionFactory.openSession(startup.user(), startup.database(), startup.settings(), this);
                QueryHandler handler = new QueryHandler(session, statements, writer, cancellation, activity)) {
            // The client sets the pace of the exchange, so the password or the user may have been replaced meanwhile.
            verifierCheck.run();
            loginReporter.accept(null);
            activity.setUser(session.getUserId(), startup.user());
            inputExhaustedListener = session::onInputExhausted;
            copyStartListener = handler::reportWriteGroup;
            outputFlushListener = () -> suspendMemory(handler);
            writer.writeAuthenticationOk();
            reportParameters(session);
            writer.writeBackendKeyData(key);
            sendReadyForQuery(session);
            for (char type = reader.readHeader(); type != 'X'; type = reader.readHeader()) {
                if ("QPBDECHSFdcf".indexOf(type) < 0) {
                    throw SqlState.PROTOCOL_VIOLATION.toException("invalid frontend message type 0x%02X", (int) type);
                }
                if (type == 'S' || !skippingUntilSync) {
                    serveMessage(type, session, handler);
                }
            }
        } catch (ConnectionLostException e) {
            SonmarException error = terminationError;
            if (error == null) {
                throw e;
            }
            sendFatalError(error);
        } catch (SonmarException e) {
            sendFatalError(e);
        } finally {
            stopResultWatchdog();
        }
    }

    /** Precedes each write to the socket. If the budgets for unread results are full, the client must not keep others waiting. */
    private void suspendMemory(QueryHandler handler) {
        boolean isMessageSuspended = messageMemory.trySuspend();
        if (handler.onOutputFlush() && isMessageSuspended) {
            stopResultWatchdog();
        } else if (resultWatchdog == null) {
            resultWatchdog = MessageMemory.watchResult();
        } else {
            resultWatchdog.recordProgress();
        }
    }

    private void stopResultWatchdog() {
        if (resultWatchdog != null) {
            resultWatchdog.close();
            resultWatchdog = null;
        }
    }

    SessionActivity getActivity() {
        return activity.getActivity(key.processId(), socket);
    }

    void cancelStatement() {
        cancellation.cancelOperation("user request");
    }

    /** Ends the session from another thread. Its own thread sends {@code error}, unless the client has stopped reading. */
    void terminate(SonmarException error) {
        terminationError = error;
        cancelStatement();
        Thread.startVirtualThread(() -> {
            try (Socket _ = socket) {
                socket.shutdownInput();
                Futures.sleep(TERMINATION_TIMEOUT);
            } catch (IOException e) {
                LOGGER.debug("Cannot close {}", socket, e);
            }
        });
    }

    /**
     * Cancels a message that has been running since the previous call once its client disconnects. Otherwise clients that
     * time out and retry would fill an overloaded gateway with work that nobody waits for.
     */
    void checkClient() {
        if (terminationError == null && activity.hasExceededIdleTimeout()) {
            terminate(SqlState.IDLE_IN_TRANSACTION_SESSION_TIMEOUT.toException(
                    "terminating connection due to idle-in-transaction timeout"));
        }
        if (cancellation.isRunningSinceLastCheck()) {
            Thread.startVirtualThread(() -> {
                if (input.waitForEnd()) {
                    cancellation.cancelOperation("loss of the client's connection");
                }
            });
        }
    }

    void sendFatalError(SonmarException error) {
        loginReporter.accept(error);
        writer.discardHeldOutput();
        writer.writeError("FATAL", error);
        writer.flush();
    }

    @Override
    public void endSession(SonmarException error) {
        terminationError = error;
    }

    @Override
    public int getProcessId() {
        return key.processId();
    }

    @Override
    public void sendNotice(Severity severity, SqlState state, String message) {
        writer.writeNotice(severity.name(), state, message);
    }

    @Override
    public InputStream startCopyIn(CopyOptions.Format format, int columnCount) {
        copyStartListener.run();
        writer.writeCopyResponse('G', format, columnCount);
        writer.flush();
        return new CopyInputStream(reader, cancellation);
    }

    @Override
    public CopyOutput startCopyOut(CopyOptions.Format format, int columnCount) {
        copyStartListener.run();
        writer.writeCopyResponse('H', format, columnCount);
        return new CopyOutput() {
            @Override
            public void writeLine(byte[] line, int length) {
                writer.writeCopyData(line, length);
            }

            @Override
            public void finish() {
                writer.writeEmptyMessage('c');
            }
        };
    }

    @Override
    public PreparedStatements getPreparedStatements() {
        return statements;
    }

    @Override
    public boolean isRead(String sql) {
        return ReadDetector.isRead(sql, statements::findSql);
    }

    private void authenticateUser(String userName, ClientSecurity security) {
        if (security.tlsContext() != null && !(socket instanceof SSLSocket)) {
            throw SqlState.INVALID_AUTHORIZATION_SPECIFICATION.toException(
                    "the server requires TLS; connect with sslmode=verify-full");
        }
        if (security.passwordCheckLookup().apply(userName).orElse(null) instanceof Consumer<String> passwordCheck) {
            passwordCheck.accept(readCleartextPassword());
            verifierCheck = () -> {
                if (security.passwordCheckLookup().apply(userName).isEmpty()) {
                    throw ScramVerifier.toAuthenticationError(userName);
                }
            };
            return;
        }
        if (!(security.verifierLookup().apply(userName).orElse(null) instanceof ScramVerifier verifier)) {
            return;
        }
        new ScramExchange(reader, writer).authenticateUser(userName, verifier);
        verifierCheck = () -> {
            if (!security.verifierLookup()
                    .apply(userName)
                    .map(ScramVerifier::toText)
                    .equals(Optional.of(verifier.toText()))) {
                throw ScramVerifier.toAuthenticationError(userName);
            }
        };
    }

    private String readCleartextPassword() {
        writer.writeAuthentication(CLEARTEXT_PASSWORD_CODE, new byte[0]);
        writer.flush();
        char type = reader.readHeader();
        if (type != 'p') {
            throw SqlState.PROTOCOL_VIOLATION.toException(
                    "expected a password, but the message has type 0x%02X", (int) type);
        }
        return reader.readBody(MAX_STARTUP_BYTES).readString();
    }

    private StartupMessage negotiateVersion(int majorVersion, int minorVersion, MessageBody body) {
        if (majorVersion != PROTOCOL_MAJOR_VERSION) {
            throw SqlState.FEATURE_NOT_SUPPORTED.toException(
                    "unsupported frontend protocol %d.%d: the server supports 3.0", majorVersion, minorVersion);
        }
        StartupMessage startup = StartupMessage.read(body);
        if (minorVersion > 0 || !startup.protocolOptions().isEmpty()) {
            writer.writeNegotiateProtocolVersion(PROTOCOL_MAJOR_VERSION << 16, startup.protocolOptions());
        }
        return startup;
    }

    private void serveMessage(char type, Session session, QueryHandler handler) {
        boolean endsCycle = type == 'Q' || type == 'S' || type == 'F';
        try {
            cancellation.startOperation(session.getStatementTimeout());
            throwIfTerminated();
            BiConsumer<Integer, BooleanSupplier> largeBodyListener = type == 'B'
                    ? (length, isRead) -> handler.admitLargeBind(length, reader.peekByte() == 0, isRead)
                    : (_, _) -> {};
            try (var memory = reader.reserveBodyMemory(
                    maxMessageBytes,
                    session.blocksOtherWrites(),
                    prefix -> ReadDetector.isReadMessage(type, prefix, statements),
                    largeBodyListener)) {
                messageMemory = memory;
                dispatchMessage(type, handler);
            }
        } catch (ConnectionLostException e) {
            throw e;
        } catch (RuntimeException | StackOverflowError e) {
            SonmarException error = cancellation.explainError(SonmarException.from(e));
            if (error.getState() == SqlState.INTERNAL_ERROR) {
                LOGGER.error("A message of type {} failed", type, e);
            }
            cancellation.endOperation();
            // The client must still learn that a write's outcome is unknown.
            if (error.getState() != SqlState.STATEMENT_COMPLETION_UNKNOWN) {
                throwIfTerminated();
            }
            handler.abort(error);
            writer.writeError("ERROR", error);
            skippingUntilSync = true;
            if (!endsCycle) {
                writer.flush();
            }
        } finally {
            stopResultWatchdog();
            cancellation.endOperation();
        }
        if (endsCycle) {
            skippingUntilSync = false;
            handler.endImplicitTransaction();
            sendReadyForQuery(session);
        }
    }

    private void throwIfTerminated() {
        SonmarException error = terminationError;
        if (error != null) {
            throw error;
        }
    }

    private void dispatchMessage(char type, QueryHandler handler) {
        switch (type) {
            case 'Q' -> handler.runSimpleQuery(reader.readBody(maxMessageBytes));
            case 'P' -> handler.parseStatement(reader.readBody(maxMessageBytes));
            case 'B' -> handler.bindPortal(reader.readBody(maxMessageBytes));
            case 'D' -> handler.describeTarget(reader.readBody(maxMessageBytes));
            case 'E' -> handler.executePortal(reader.readBody(maxMessageBytes), reader.hasBufferedMessage('S'));
            case 'C' -> handler.closeTarget(reader.readBody(maxMessageBytes));
            case 'S' -> handler.commitWriteGroup();
            case 'H' -> {
                handler.reportWriteGroup();
                writer.flush();
            }
            case 'F' -> throw SqlState.FEATURE_NOT_SUPPORTED.toException("FunctionCall messages are not supported");
            // A client may still be sending the data of a COPY that has failed.
            default -> LOGGER.trace("Skipped a copy message of type {}", type);
        }
    }

    private void sendReadyForQuery(Session session) {
        reportParameters(session);
        activity.setIdle(session);
        writer.writeReadyForQuery(session.getTransactionStatus());
        writer.flush();
        stopResultWatchdog();
        writer.releaseBuffer();
    }

    private void reportParameters(Session session) {
        Map<String, String> current = session.getReportedParameters();
        if (current != reportedParameters) {
            current.forEach((name, value) -> {
                if (!value.equals(reportedParameters.get(name))) {
                    writer.writeParameterStatus(name, value);
                }
            });
            reportedParameters = current;
        }
    }
}
