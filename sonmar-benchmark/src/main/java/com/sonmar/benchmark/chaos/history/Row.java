package com.sonmar.benchmark.chaos.history;

/** An event or a version of an order. It names the write that sent it. */
public record Row(long id, long writeId, long timeMicros, int channel, long amount) {
    public static final int CHANNEL_COUNT = 8;
}
