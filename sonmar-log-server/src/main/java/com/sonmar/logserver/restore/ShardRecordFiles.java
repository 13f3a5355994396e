package com.sonmar.logserver.restore;

import com.sonmar.common.codec.ChecksummedCodec;
import com.sonmar.common.error.SonmarException;
import com.sonmar.log.protocol.ShardRecord;
import com.sonmar.metadata.VersionedBytes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's copies of the shard records. Only a restore reads them, and it allows for copies that are old or missing. */
record ShardRecordFiles(Path directory, int shardCount) {
    private static final Logger LOGGER = LoggerFactory.getLogger(ShardRecordFiles.class);

    List<ShardRecord> readRecords() {
        List<ShardRecord> records = new ArrayList<>();
        for (int shard = 0; shard < shardCount; shard++) {
            Path file = getFile(shard);
            try {
                VersionedBytes value =
                        ChecksummedCodec.decodeObject(file.toString(), Files.readAllBytes(file), VersionedBytes.class);
                records.add(ShardRecord.decode(value.data()));
            } catch (IOException | SonmarException e) {
                LOGGER.warn("cannot read the copy of the record of shard {}: {}", shard, e.toString());
            }
        }
        return records;
    }

    void writeRecord(ShardRecord record) {
        int shard = record.shard();
        try {
            Path temporaryFile = Files.write(
                    directory.resolve("shard.tmp"),
                    ChecksummedCodec.encodeObject(new VersionedBytes(record.version(), record.encode())),
                    StandardOpenOption.CREATE,
                    StandardOpenOption.TRUNCATE_EXISTING,
                    StandardOpenOption.DSYNC);
            Files.move(temporaryFile, getFile(shard), StandardCopyOption.ATOMIC_MOVE);
        } catch (IOException e) {
            LOGGER.warn("cannot store a copy of the record of shard {}: {}", shard, e.toString());
        }
    }

    private Path getFile(int shard) {
        return directory.resolve("shard-" + shard + ".record");
    }
}
