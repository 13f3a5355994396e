package com.sonmar.log;

import java.util.List;

/** A fresh cut, and all registers as of that cut. */
public record LogState(CutPositions cut, List<LogRegister> registers) {}
