package com.sonmar.log;

/** One table's changes in one shard, to be staged. Nobody changes the payload. */
public record LogPart(int shard, long tableId, long rowCount, byte[] payload) {}
