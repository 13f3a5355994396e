package com.sonmar.log;

import java.util.List;

/** Each data shard's end after one commit record, and the last barrier's version at that record. */
public record CutPositions(List<Long> positions, long barrierVersion) {}
