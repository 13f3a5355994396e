package com.sonmar.archive;

import com.github.benmanes.caffeine.cache.AsyncCache;
import com.sonmar.common.concurrent.Futures;
import com.sonmar.common.memory.HeapLimit;
import java.io.ByteArrayOutputStream;
import java.util.concurrent.CompletableFuture;
import org.apache.iceberg.inmemory.InMemoryInputFile;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.OutputFile;
import org.apache.iceberg.io.PositionOutputStream;

/** Iceberg's access to the object store. It transfers whole objects, and caches those that it read or wrote. */
final class IcebergFileIo implements FileIO {
    private static final long serialVersionUID = 1L;

    private final transient ObjectStore store;
    private final transient AsyncCache<String, byte[]> contents =
            Caches.create(HeapLimit.ICEBERG_FILES.getBytes(), bytes -> bytes.length);

    IcebergFileIo(ObjectStore store) {
        this.store = store;
    }

    @Override
    public InputFile newInputFile(String location) {
        return new InMemoryInputFile(location, Futures.getResult(contents.get(location, this::readVerified)));
    }

    @Override
    public OutputFile newOutputFile(String location) {
        return new BufferedOutputFile(location);
    }

    @Override
    public void deleteFile(String location) {
        store.delete(location);
    }

    private byte[] readVerified(String location) {
        return EmbeddedChecksum.forLocation(location).verifyChecksum(location, store.read(location));
    }

    private final class BufferedOutputFile implements OutputFile {
        private final String location;

        BufferedOutputFile(String location) {
            this.location = location;
        }

        /** Every location has a random part or a hash of its content, so no object changes. */
        @Override
        public PositionOutputStream create() {
            return new UploadStream(location);
        }

        @Override
        public PositionOutputStream createOrOverwrite() {
            return create();
        }

        @Override
        public String location() {
            return location;
        }

        @Override
        public InputFile toInputFile() {
            return newInputFile(location);
        }
    }

    private final class UploadStream extends PositionOutputStream {
        private final String location;
        private final ByteArrayOutputStream buffer = new ByteArrayOutputStream();
        private final EmbeddedChecksum checksum;
        private boolean isUploaded;

        UploadStream(String location) {
            this.location = location;
            checksum = EmbeddedChecksum.forLocation(location);
        }

        @Override
        public long getPos() {
            return (long) checksum.getFieldLength() + buffer.size();
        }

        @Override
        public void write(int value) {
            buffer.write(value);
        }

        @Override
        public void write(byte[] bytes, int offset, int length) {
            buffer.write(bytes, offset, length);
        }

        @Override
        public void close() {
            if (!isUploaded) {
                byte[] bytes = checksum.addChecksum(buffer.toByteArray());
                store.write(location, bytes);
                contents.put(location, CompletableFuture.completedFuture(bytes));
                isUploaded = true;
            }
        }
    }
}
