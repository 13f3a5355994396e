package com.sonmar.pgwire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The exact messages that the server answers with, over fragmented input. */
class MessageFlowTest {
    private static final int MAX_MESSAGE_BYTES = 1000;

    private final FakeSession.Store store = new FakeSession.Store();
    private PgwireServer server;
    private RawClient client;

    @BeforeEach
    void startServer() throws IOException {
        server = PgwireServer.start(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                (_, _, settings, peer) -> new FakeSession(store, settings, peer),
                new PgwireServer.Limits(2, MAX_MESSAGE_BYTES, "admin"));
        client = RawClient.connect(server.getPort());
    }

    @AfterEach
    void checkNothingLeaks() throws IOException {
        client.close();
        await().until(() -> server.getSessionCount() == 0);
        server.close();
        assertThat(store.openStreamCount).hasValue(0);
    }

    @Test
    void declinesEncryptionAndNegotiatesVersion() throws IOException {
        try (RawClient other = new RawClient(server.getPort())) {
            for (int requestCode : new int[] {80_877_104, 80_877_103}) {
                other.sendUntyped(requestCode);
                assertThat(other.readByte()).isEqualTo('N');
            }
            other.sendUntyped(RawClient.VERSION_3_0 + 2, "user", "u", "options", "-c a=b\\ c --d-e=f -cg=h", "");
            assertThat(other.readUntilReady()).startsWith("v", "R").contains("S:a b c", "S:d_e f", "S:g h");
        }
    }

    @Test
    void reportsAFailureAfterTheCommitAsAnUnknownOutcome() throws IOException {
        assertThat(client.runQuery("returning; series 1")).endsWith("E:58030", "Z:I");
        assertThat(store.committedGroups).isEmpty();

        assertThat(client.runQuery("returning")).endsWith("E:40003", "Z:I");
        assertThat(store.committedGroups).containsExactly(List.of(1L));
    }

    @Test
    void refusesOtherProtocolVersion() throws IOException {
        try (RawClient other = new RawClient(server.getPort())) {
            other.sendUntyped(2 << 16);
            assertThat(other.readUntilReady()).containsExactly("E:0A000", "EOF");
        }
    }

    @Test
    void refusesSessionBeyondLimit() throws IOException {
        try (RawClient _ = RawClient.connect(server.getPort());
                RawClient third = new RawClient(server.getPort())) {
            third.sendUntyped(RawClient.VERSION_3_0, "user", "u", "");
            assertThat(third.readUntilReady()).containsExactly("E:53300", "EOF");
        }
    }

    @Test
    void admitsSuperuserBeyondLimit() throws IOException {
        try (RawClient _ = RawClient.connect(server.getPort());
                RawClient superuser = new RawClient(server.getPort())) {
            superuser.sendUntyped(RawClient.VERSION_3_0, "user", "admin", "");
            assertThat(superuser.readUntilReady()).endsWith("Z:I");
        }
    }

    @Test
    void answersEmptyQueryInBothProtocols() throws IOException {
        assertThat(client.runQuery(" ; ")).containsExactly("I", "Z:I");
        client.sendExtended("", 0);
        assertThat(client.synchronize()).containsExactly("1", "2", "I", "Z:I");
    }

    @Test
    void commitsMessageAsOneGroupWithFinalCountsAfterItsLastResultSet() throws IOException {
        assertThat(client.runQuery("insert 1; insert 200; series 1; insert 3"))
                .containsExactly("C:INSERT 0 1", "C:INSERT 0 1", "T", "D:0", "C:SELECT 1", "C:INSERT 0 3", "Z:I");
        assertThat(store.committedGroups).containsExactly(List.of(1L, 200L, 3L));
    }

    @Test
    void sendsNoTagOfUnacknowledgedGroup() throws IOException {
        assertThat(client.runQuery("insert 1; insert -1")).containsExactly("E:40003", "Z:I");
        assertThat(client.runQuery("insert -1; series 1; insert 1"))
                .containsExactly("C:INSERT 0 1", "T", "D:0", "C:SELECT 1", "E:40003", "Z:I");
        client.sendExtended("insert 1", 0);
        client.sendMessage('P', "named", "insert 2", (short) 0);
        client.sendExtended("insert -1", 0);
        assertThat(client.synchronize()).containsExactly("1", "2", "E:40003", "Z:I");
        client.sendMessage('P', "named", "insert 2", (short) 0);
        assertThat(client.synchronize()).containsExactly("1", "Z:I");
        assertThat(store.committedGroups).isEmpty();
    }

    @Test
    void discardsGroupAfterError() throws IOException {
        assertThat(client.runQuery("insert 1; invalid")).containsExactly("E:42601", "Z:I");
        assertThat(store.committedGroups).isEmpty();
    }

    @Test
    void reportsGroupAtFlushAndCommitsItAtSync() throws IOException {
        client.sendExtended("insert 7", 0);
        client.sendMessage('H');
        assertThat(List.of(client.readMessage(), client.readMessage(), client.readMessage()))
                .containsExactly("1", "2", "C:INSERT 0 1");
        assertThat(store.committedGroups).isEmpty();
        assertThat(client.synchronize()).containsExactly("Z:I");
        assertThat(store.committedGroups).containsExactly(List.of(7L));
    }

    @Test
    void skipsMessagesUntilSyncAfterError() throws IOException {
        client.sendExtended("invalid", 0);
        client.sendExtended("insert 1", 0);
        assertThat(client.synchronize()).containsExactly("1", "2", "E:42601", "Z:I");
        assertThat(store.committedGroups).isEmpty();
    }

    @Test
    void endsResultInErrorWhenLaterBatchFails() throws IOException {
        assertThat(client.runQuery("broken")).containsExactly("T", "D:0", "E:58030", "Z:I");
    }

    @Test
    void keepsSuspendedPortalOnlyInsideTransactionBlock() throws IOException {
        client.sendExtended("series 3", 2);
        assertThat(client.synchronize()).containsExactly("1", "2", "D:0", "D:1", "s", "Z:I");
        client.sendMessage('E', "", 2);
        assertThat(client.synchronize()).containsExactly("E:34000", "Z:I");

        client.runQuery("BEGIN");
        client.sendExtended("series 3", 2);
        assertThat(client.synchronize()).endsWith("s", "Z:T");
        client.sendMessage('E', "", 2);
        assertThat(client.synchronize()).containsExactly("D:2", "C:SELECT 1", "Z:T");
    }

    @Test
    void closesSuspendedPortalOnDisconnect() throws IOException {
        client.runQuery("BEGIN");
        client.sendExtended("series 9", 1);
        client.synchronize();
        assertThat(store.openStreamCount).hasValue(1);
        client.close();
        await().until(() -> store.openStreamCount.get() == 0);
    }

    @Test
    void reportsChangedParameterAndNotice() throws IOException {
        assertThat(client.runQuery("set TimeZone Japan; notice"))
                .containsExactly("C:SET", "N:22000", "C:NOTICE", "S:TimeZone Japan", "Z:I");
    }

    @Test
    void recoversFromInvalidMessages() throws IOException {
        assertThat(client.runQuery("x".repeat(MAX_MESSAGE_BYTES))).containsExactly("E:54000", "Z:I");
        client.sendMessage('Q', (Object) new byte[] {(byte) 0xff, 0});
        assertThat(client.readUntilReady()).containsExactly("E:22021", "Z:I");
        client.sendMessage('P', "name");
        assertThat(client.synchronize()).containsExactly("E:08P01", "Z:I");
        client.sendMessage('P', "", "echo $1", (short) 1, 0);
        client.sendMessage('B', "", "", (short) 0, (short) 1, Integer.MAX_VALUE);
        assertThat(client.synchronize()).containsExactly("1", "E:08P01", "Z:I");
        client.sendMessage('D', 'S', "missing");
        assertThat(client.synchronize()).containsExactly("E:26000", "Z:I");
        client.sendMessage('?');
        assertThat(client.readUntilReady()).containsExactly("E:08P01", "EOF");
    }

    @Test
    void acceptsCopyDataBeyondMessageLimitAndRecoversFromCopyFail() throws IOException {
        client.sendMessage('Q', "copy in");
        client.sendMessage('d', (Object) new byte[2 * MAX_MESSAGE_BYTES]);
        client.sendMessage('S');
        client.sendMessage('c');
        assertThat(client.readUntilReady()).containsExactly("G", "C:COPY 2000", "Z:I");

        client.sendMessage('Q', "copy in");
        client.sendMessage('f', "the file is unreadable");
        client.sendMessage('d', (Object) new byte[1]);
        assertThat(client.readUntilReady()).containsExactly("G", "E:57014", "Z:I");
        assertThat(client.runQuery("copy out")).containsExactly("H", "d", "c", "C:COPY 1", "Z:I");
    }
}
