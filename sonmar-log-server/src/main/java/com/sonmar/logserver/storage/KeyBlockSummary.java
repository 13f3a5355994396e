package com.sonmar.logserver.storage;

import com.sonmar.common.codec.MessageCodec;
import com.sonmar.logserver.wal.StateBuilder;
import java.util.Map;
import java.util.TreeMap;

/** One epoch's key blocks in one segment, without their records, which is what a {@link KeyRunIndex} needs. */
record KeyBlockSummary(Map<Long, KeyBlock> blocksByIndex) implements StateBuilder {
    private static final byte[] NO_RECORDS = {};

    static KeyBlockSummary createEmpty() {
        return new KeyBlockSummary(new TreeMap<>());
    }

    static void restoreState(KeyRunIndex index, byte[] state) {
        MessageCodec.decode(state, KeyBlockSummary.class).blocksByIndex.forEach(index::addBlock);
    }

    @Override
    public void addEntry(long position, byte[] entry) {
        KeyBlock block = KeyBlock.decodeEntry(entry);
        blocksByIndex.put(position, new KeyBlock(block.run(), block.fingerprints(), block.tags(), NO_RECORDS));
    }

    @Override
    public byte[] encodeState() {
        return MessageCodec.encode(this);
    }

    @Override
    public byte[] encodeKeys() {
        return NO_RECORDS;
    }
}
