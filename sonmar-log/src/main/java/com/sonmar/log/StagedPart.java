package com.sonmar.log;

/** A part that two replicas have stored at a staging index of an epoch. It is invisible until a commit lists it. */
public record StagedPart(int shard, long epoch, long index, long tableId) {}
