package com.sonmar.logserver.wal;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.common.codec.ChecksummedCodec;
import com.sonmar.log.protocol.Replica;
import com.sonmar.log.protocol.ShardRecord;
import com.sonmar.metadata.VersionedBytes;
import com.sonmar.rpc.NodeAddress;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ShardRecordFilesTest {
    private static final Replica NODE = new Replica("log-1", 1, 1, "a", new NodeAddress("127.0.0.1", 1));
    private static final ShardRecord FIRST = ShardRecord.createFirst(0, 0, List.of(NODE));
    private static final ShardRecord CLAIMED = FIRST.withClaimant(NODE);

    @TempDir
    private Path directory;

    @Test
    void readsTheFilesOfEarlierReleasesUntilItsFirstWrite() throws IOException {
        Files.write(
                directory.resolve("shard-0.record"),
                ChecksummedCodec.encodeObject(new VersionedBytes(FIRST.version(), FIRST.encode())));
        assertThat(readRecords()).containsExactly(FIRST);

        writeRecord(CLAIMED);
        assertThat(readRecords()).containsExactly(CLAIMED);
    }

    @Test
    void tornWriteLeavesThePreviousRecords() throws IOException {
        writeRecord(FIRST);
        writeRecord(CLAIMED);
        writeRecord(FIRST.withTrimPosition(1));
        assertThat(readRecords()).containsExactly(FIRST.withTrimPosition(1));

        Files.writeString(directory.resolve("shard-records-0"), "partial write", StandardOpenOption.WRITE);
        assertThat(readRecords()).containsExactly(CLAIMED);
    }

    private void writeRecord(ShardRecord record) throws IOException {
        try (FileDisk disk = new FileDisk(directory)) {
            new ShardRecordFiles(disk)
                    .writeRecords(Runnable::run, List.of(record))
                    .join();
        }
    }

    private List<ShardRecord> readRecords() throws IOException {
        try (FileDisk disk = new FileDisk(directory)) {
            return new ShardRecordFiles(disk).getRecords();
        }
    }
}
