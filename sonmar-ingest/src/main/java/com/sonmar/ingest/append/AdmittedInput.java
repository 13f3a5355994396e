package com.sonmar.ingest.append;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.function.IntConsumer;

/** The input of a load that has a core. It releases the core during each read, so that a slow client delays no other. */
final class AdmittedInput extends FilterInputStream {
    /** After this much input a load queues again, so that long loads share the cores with short ones. */
    private static final long QUANTUM_BYTES = 8 << 20;

    private final WriteAdmission.Permit permit;
    private final IntConsumer onBytesRead;
    private long quantumBytes;

    AdmittedInput(InputStream input, WriteAdmission.Permit permit, IntConsumer onBytesRead) {
        super(input);
        this.permit = permit;
        this.onBytesRead = onBytesRead;
    }

    @Override
    public int read() throws IOException {
        byte[] single = readNBytes(1);
        return single.length == 0 ? -1 : Byte.toUnsignedInt(single[0]);
    }

    @Override
    public int read(byte[] target, int offset, int length) throws IOException {
        permit.releaseCore();
        int byteCount = in.read(target, offset, length);
        quantumBytes += byteCount;
        if (quantumBytes < QUANTUM_BYTES) {
            permit.resumeComputing();
        } else {
            quantumBytes = 0;
            permit.yieldCore();
        }
        onBytesRead.accept(Math.max(0, byteCount));
        return byteCount;
    }
}
