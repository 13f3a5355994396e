package com.sonmar.logserver.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.sonmar.common.codec.MessageCodec;
import com.sonmar.log.protocol.KeyRun;
import com.sonmar.log.protocol.WriteId;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class KeyRunIndexTest {
    private static final int RUN_KEY_COUNT = 5000;

    private final KeyRunIndex index = new KeyRunIndex();
    private final List<KeyRun> runs = new ArrayList<>();

    /** The payload of a block before release 0.4.0. */
    record UntaggedBlock(KeyRun run, short[] fingerprints, byte[] records) {}

    @Test
    void findsEveryKeptKeyAndRulesOutNewOnesWhileRunsExpire() {
        for (int runNumber = 0; runNumber < 100; runNumber++) {
            addRun(UnaryOperator.identity());
            index.discardBefore(runs.get(Math.max(0, runNumber - 39)).firstBlockIndex());
        }

        assertThat(IntStream.range(60 * RUN_KEY_COUNT, 100 * RUN_KEY_COUNT))
                .allMatch(key -> listCandidates(key).contains(runs.get(key / RUN_KEY_COUNT)));
        assertThat(IntStream.range(0, 60 * RUN_KEY_COUNT)
                        .filter(key -> !listCandidates(key).isEmpty()))
                .hasSizeLessThan(50);
    }

    @Test
    void findsTheKeysOfBlocksWithoutTags() {
        addRun(block -> MessageCodec.decode(
                MessageCodec.encode(new UntaggedBlock(block.run(), block.fingerprints(), block.records())),
                KeyBlock.class));
        addRun(UnaryOperator.identity());

        assertThat(IntStream.range(0, 2 * RUN_KEY_COUNT))
                .allMatch(key -> listCandidates(key).contains(runs.get(key / RUN_KEY_COUNT)));
        assertThat(IntStream.range(-10_000, 0)
                        .filter(key -> !listCandidates(key).isEmpty()))
                .hasSizeLessThan(200);
    }

    private void addRun(UnaryOperator<KeyBlock> convertBlock) {
        int firstKey = runs.size() * RUN_KEY_COUNT;
        List<WriteRecord> records = IntStream.range(firstKey, firstKey + RUN_KEY_COUNT)
                .mapToObj(key -> new WriteRecord(createId(key), key, 0, 0, new byte[1]))
                .toList();
        long blockIndex = runs.isEmpty() ? 0 : runs.getLast().getEndBlockIndex();
        runs.add(new KeyRun(firstKey, firstKey + RUN_KEY_COUNT, 1, blockIndex, KeyBlock.computeBlockCount(records), 0));
        for (byte[] entry : KeyBlock.encodeEntries(runs.getLast(), records)) {
            index.addBlock(blockIndex++, convertBlock.apply(KeyBlock.decodeEntry(entry)));
        }
    }

    private List<KeyRun> listCandidates(int key) {
        List<KeyRun> candidates = new ArrayList<>();
        index.collectCandidateRuns(createId(key), Long.MAX_VALUE, candidates);
        return candidates;
    }

    private static WriteId.Keyed createId(int key) {
        return WriteId.Keyed.ofKey("key-" + key);
    }
}
