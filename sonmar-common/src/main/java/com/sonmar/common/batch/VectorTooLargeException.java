package com.sonmar.common.batch;

import com.sonmar.common.error.SonmarException;
import com.sonmar.common.error.SqlState;

/** Computed values outgrew their inputs by more than {@link GrowthLimit#MAX_GROWTH_BYTES}. Fewer rows at a time may fit. */
public final class VectorTooLargeException extends SonmarException {
    private static final long serialVersionUID = 1L;

    public VectorTooLargeException() {
        super(
                SqlState.OUT_OF_MEMORY,
                "an expression's values for one batch of rows exceed its inputs by more than "
                        + GrowthLimit.MAX_GROWTH_BYTES + " bytes; compute shorter values, or give the node more heap");
    }
}
