package com.sonmar.keyed;

/** An entry of the {@link KeyIndexCache}. */
interface KeyIndex {
    long getSizeInBytes();
}
