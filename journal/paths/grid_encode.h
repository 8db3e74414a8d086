/* Finds a value's piece through an even grid. It gave the same bits as comparing with every knot, and took 3.4 ns a
 * value against 2.1. It replaces `encode` in exact/c/maths.h. */

enum { CELLS = 1024 };

/* Never falls as x rises. NaN gets the first cell. */
INLINE int32_t cell_of(double x, double low, double scale) {
    const double along = (x - low) * scale, raised = along > 0 ? along : 0;
    return (int32_t)(raised < CELLS - 1 ? raised : CELLS - 1);
}

/* `lines` has the knot, the height there and the slope of each piece, with the knots rising. An even grid gives
 * the knots that lie in earlier cells than a value, so that only those in its own cell are compared with it. */
KERNEL void encode(const double (*lines)[3], Size pieces, const double *x, Size count, int16_t *codes) {
    const double low = lines[0][0], scale = CELLS / (lines[pieces - 1][0] - low);
    int32_t passed[CELLS], cell = 0;
    uint8_t has_knot[CELLS] = {0};
    for (int32_t k = 1; k < pieces; k++) {
        const int32_t own = cell_of(lines[k][0], low, scale);
        for (has_knot[own] = 1; cell <= own; cell++) passed[cell] = k - 1;
    }
    for (; cell < CELLS; cell++) passed[cell] = (int32_t)pieces - 1;
    for (Size at = 0; at < count; at += 4 * RUN) {
        int32_t cells[4 * RUN];
        double height[4 * RUN];
        const Size some = least(4 * RUN, count - at);
        for (Size i = 0; i < some; i++) cells[i] = cell_of(x[at + i], low, scale);
        for (Size i = 0; i < some; i++) {
            Size piece = passed[cells[i]];
            if (has_knot[cells[i]])
                while (piece + 1 < pieces && lines[piece + 1][0] < x[at + i]) piece++;
            height[i] = lines[piece][1] + lines[piece][2] * (x[at + i] - lines[piece][0]);
        }
        for (Size i = 0; i < some; i++) {
            double held = height[i] < -CODE_LIMIT ? -CODE_LIMIT : height[i];
            held = held > CODE_LIMIT ? CODE_LIMIT : held;
            held = (held == held ? held : BLANK) + WHOLE;
            int64_t bits;
            memcpy(&bits, &held, sizeof bits);
            codes[at + i] = (int16_t)bits;
        }
    }
}
