package com.sonmar.testing.gateway;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Shorts;
import com.sonmar.testing.TestCluster;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** A connection that sends any bytes to a gateway. */
public final class WireClient implements AutoCloseable {
    static final int CANCEL_REQUEST_CODE = 80_877_102;
    public static final byte[] STARTUP = createUntypedMessage(
            3 << 16, "user", "sonmar", "database", "sonmar", "options", "-c statement_timeout=120s", "");
    private static final int READ_TIMEOUT_MILLIS = 60_000;

    private final Socket socket;
    private final DataInputStream input;

    record Message(char type, byte[] body) {}

    WireClient(TestCluster cluster, String gatewayName) throws IOException {
        this(cluster.getProcesses().getNode(gatewayName).sqlPort());
    }

    public WireClient(int sqlPort) throws IOException {
        socket = new Socket(InetAddress.getLoopbackAddress(), sqlPort);
        socket.setSoTimeout(READ_TIMEOUT_MILLIS);
        input = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
    }

    public static byte[] createMessage(char type, Object... fields) {
        return Bytes.concat(new byte[] {(byte) type}, createUntypedMessage(fields));
    }

    /** Each of {@code fields} is a String, a Short, an Integer or a byte array. */
    static byte[] createUntypedMessage(Object... fields) {
        byte[] body = Bytes.concat(Arrays.stream(fields)
                .map(field -> switch (field) {
                    case String text -> (text + "\0").getBytes(StandardCharsets.UTF_8);
                    case Short number -> Shorts.toByteArray(number);
                    case Integer number -> Ints.toByteArray(number);
                    default -> (byte[]) field;
                })
                .toArray(byte[][]::new));
        return Bytes.concat(Ints.toByteArray(Integer.BYTES + body.length), body);
    }

    public void sendBytes(byte[] bytes) throws IOException {
        socket.getOutputStream().write(bytes);
    }

    /** Returns the body of the next message of {@code type}. */
    public byte[] readUntil(char type) throws IOException {
        Message message = readMessage(input.readUnsignedByte());
        return message.type() == type ? message.body() : readUntil(type);
    }

    /** Reads up to ReadyForQuery, and returns the fields of the errors, each with its type as the first character. */
    public List<String> readErrorFields() throws IOException {
        List<String> fields = new ArrayList<>();
        while (true) {
            Message message = readMessage(input.readUnsignedByte());
            if (message.type() == 'Z') {
                return fields;
            }
            if (message.type() == 'E') {
                fields.addAll(List.of(new String(message.body(), StandardCharsets.UTF_8).split("\0")));
            }
        }
    }

    /** Ends the output, and returns all messages until the gateway closes the connection. */
    List<Message> readToEnd() throws IOException {
        socket.shutdownOutput();
        List<Message> messages = new ArrayList<>();
        for (int type = input.read(); type >= 0; type = input.read()) {
            messages.add(readMessage(type));
        }
        return messages;
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }

    private Message readMessage(int type) throws IOException {
        byte[] body = new byte[input.readInt() - Integer.BYTES];
        input.readFully(body);
        return new Message((char) type, body);
    }
}
