package com.sonmar.ingest;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.zip.Deflater;
import java.util.zip.InflaterInputStream;

/** Keeps a compressed copy of all bytes that are read, in a transaction's memory. */
final class RecordedInput extends InputStream {
    private static final int CHUNK_BYTES = 8 << 10;

    private final InputStream input;
    private final List<InputStream> chunks = new ArrayList<>();
    private final Deflater deflater = new Deflater(Deflater.BEST_SPEED);
    private final WriteMemoryPool.Reservation memory;
    private final byte[] buffer = new byte[CHUNK_BYTES];

    RecordedInput(InputStream input, WriteMemoryPool.Reservation memory) {
        this.input = input;
        this.memory = memory;
    }

    @Override
    public int read() throws IOException {
        byte[] single = readNBytes(1);
        return single.length == 0 ? -1 : Byte.toUnsignedInt(single[0]);
    }

    @Override
    public int read(byte[] target, int offset, int length) throws IOException {
        int byteCount = input.read(target, offset, length);
        if (byteCount > 0) {
            deflater.setInput(target, offset, byteCount);
            while (!deflater.needsInput()) {
                storeChunk();
            }
        }
        return byteCount;
    }

    /** Ends the recording, and returns its bytes. Call it once. */
    InputStream replayInput() {
        deflater.finish();
        while (!deflater.finished()) {
            storeChunk();
        }
        deflater.end();
        return new InflaterInputStream(new SequenceInputStream(Collections.enumeration(chunks)));
    }

    private void storeChunk() {
        int byteCount = deflater.deflate(buffer);
        if (byteCount > 0) {
            memory.reserve(byteCount);
            chunks.add(new ByteArrayInputStream(Arrays.copyOf(buffer, byteCount)));
        }
    }
}
