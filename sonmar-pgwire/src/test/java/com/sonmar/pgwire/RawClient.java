package com.sonmar.pgwire;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;

/** Sends messages one byte at a time, and summarizes the replies as text such as {@code C:INSERT 0 1} or {@code E:42601}. */
final class RawClient implements AutoCloseable {
    static final int VERSION_3_0 = 3 << 16;

    private final Socket socket;
    private final DataInputStream input;
    private final DataOutputStream output;

    RawClient(int port) throws IOException {
        socket = new Socket(InetAddress.getLoopbackAddress(), port);
        socket.setSoTimeout(30_000);
        socket.setTcpNoDelay(true);
        input = new DataInputStream(socket.getInputStream());
        output = new DataOutputStream(socket.getOutputStream());
    }

    static RawClient connect(int port) throws IOException {
        RawClient client = new RawClient(port);
        client.sendUntyped(VERSION_3_0, "user", "sonmar", "");
        assertThat(client.readUntilReady()).startsWith("R").endsWith("K", "Z:I");
        return client;
    }

    /** Sends a message whose fields are strings, ints, shorts, characters or bytes. */
    void sendMessage(char type, Object... fields) throws IOException {
        output.writeByte(type);
        sendUntyped(fields);
    }

    void sendUntyped(Object... fields) throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        DataOutputStream body = new DataOutputStream(bytes);
        for (Object field : fields) {
            switch (field) {
                case String text -> body.write((text + "\0").getBytes(StandardCharsets.UTF_8));
                case Integer number -> body.writeInt(number);
                case Short number -> body.writeShort(number);
                case Character character -> body.writeByte(character);
                default -> body.write((byte[]) field);
            }
        }
        output.writeInt(bytes.size() + Integer.BYTES);
        for (byte next : bytes.toByteArray()) {
            output.writeByte(next);
        }
    }

    /** Sends Parse, Bind and Execute for the unnamed statement. */
    void sendExtended(String sql, int maxRows) throws IOException {
        sendMessage('P', "", sql, (short) 0);
        sendMessage('B', "", "", (short) 0, (short) 0, (short) 0);
        sendMessage('E', "", maxRows);
    }

    List<String> runQuery(String sql) throws IOException {
        sendMessage('Q', sql);
        return readUntilReady();
    }

    List<String> synchronize() throws IOException {
        sendMessage('S');
        return readUntilReady();
    }

    int readByte() throws IOException {
        return input.read();
    }

    /** Returns the messages up to ReadyForQuery, or up to {@code EOF}. */
    List<String> readUntilReady() throws IOException {
        List<String> messages = new ArrayList<>();
        do {
            messages.add(readMessage());
        } while (!messages.getLast().startsWith("Z") && !messages.getLast().equals("EOF"));
        return messages;
    }

    String readMessage() throws IOException {
        int type = input.read();
        if (type < 0) {
            return "EOF";
        }
        String body = new String(input.readNBytes(input.readInt() - Integer.BYTES), StandardCharsets.ISO_8859_1);
        return switch (type) {
            case 'E', 'N' ->
                (char) type + ":" + body.substring(body.indexOf("\0C") + 2).substring(0, 5);
            case 'C', 'S', 'Z' -> (char) type + ":" + body.replace('\0', ' ').strip();
            case 'D' -> "D:" + body.substring(Short.BYTES + Integer.BYTES);
            default -> Character.toString(type);
        };
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }
}
