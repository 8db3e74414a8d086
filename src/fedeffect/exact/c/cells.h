/* Twins of cells.py. A span of rows is transposed and sorted by cell, so that a cell's sums stay in
 * registers, and one addition serves a vector of features. */

enum {
    CELL_SPAN = 4096,          /* rows at a time, so that a panel fits the second-level cache */
    CELL_PAIRS = 32,           /* of weighed features in a row of a panel, which is one line of the cache */
    CELL_VECTORS = 64 / WIDTH,
    CELL_RUN = 256,            /* the most unsigned bytes whose sum fits 16 bits */
};

/* A row of a panel. Each short holds two weighed features plus 128: one in its low byte, and the one
 * CELL_PAIRS later in its high byte. */
typedef union {
    Halves part[CELL_VECTORS];
    Four eights[CELL_PAIRS / 8];
} PanelRow;

/* The weighed features are numbered model by model. Any beyond the last repeat it. */
typedef struct {
    const int8_t *block;
    const int16_t *weights, *dither;
    Size features, count, stride;
} Weighed;

INLINE Halves weighed_rows(const int8_t *feature, const int16_t *weights, const int16_t *dither, Size row, Size rows) {
    if (row + WIDTH / 2 <= rows)
        return (Halves)widened(feature + row) * *(const Halves *)(weights + row) + (*(const Halves *)(dither + row) ^ 0x8000);
    uint16_t last[WIDTH / 2] = {0};
    for (Size i = row; i < rows; i++) last[i - row] = (uint16_t)(feature[i] * weights[i] + (dither[i] ^ 0x8000));
    return *(Halves *)last;
}

KERNEL void turn_panel(Weighed from, Size first, Size rows, PanelRow *panel) {
    for (Size eight = 0; eight < CELL_PAIRS / 8 && first + 8 * eight < from.count; eight++) {
        const int8_t *feature[16];
        const int16_t *weights[16];
        EACH(k, 16) {
            const Size at = least(first + 8 * eight + k % 8 + k / 8 * CELL_PAIRS, from.count - 1);
            feature[k] = from.block + at % from.features * from.stride;
            weights[k] = from.weights + at / from.features * from.stride;
        }
        for (Size row = 0; row < rows; row += WIDTH / 2) {
            Shorts pairs[8], next[8];
            EACH(k, 8) pairs[k] = (Shorts)(weighed_rows(feature[k], weights[k], from.dither, row, rows) >> 8 |
                                           (weighed_rows(feature[k + 8], weights[k + 8], from.dither, row, rows) & 0xff00));
            EACH(shuffle, 3) { /* three perfect shuffles transpose eight by eight */
                EACH(k, 8) next[k] = zipped(pairs[k / 2], pairs[4 + k / 2], k % 2);
                EACH(k, 8) pairs[k] = next[k];
            }
            EACH(k, 8) EACH(h, WIDTH / 16) panel[row + 8 * h + k].eights[eight] = ((const Four *)(pairs + k))[h];
        }
    }
}

/* A counting sort. Cell c's rows end at ends[c]. */
INLINE void sort_by_cell(const int8_t *steps, Size stride, const uint8_t *strides, Size count, Size rows,
                         uint16_t *order, uint16_t ends[CELLS]) {
    uint8_t cells[CELL_SPAN] = {0};
    for (Size s = 0; s < count; s++, steps += stride)
        if (strides[s]) for (Size row = 0, own = strides[s]; row < rows; row++) cells[row] += (uint8_t)own & -(steps[row] != 0);
    uint16_t counts[2][CELLS] = {0}, start = 0; /* two, so that a run of one cell does not wait on itself */
    for (Size row = 0; row < rows; row++) counts[row & 1][cells[row] % CELLS]++;
    for (int c = 0; c < CELLS; c++) {
        const uint16_t even = counts[0][c], odd = counts[1][c];
        counts[0][c] = start, counts[1][c] = start + even, ends[c] = start += even + odd;
    }
    for (Size row = 0; row < rows; row++) order[counts[row & 1][cells[row] % CELLS]++] = (uint16_t)row;
}

INLINE void add_run(const PanelRow *panel, const uint16_t *order, Size count, Size wide, int32_t *restrict total) {
    Halves both[CELL_VECTORS] = {0}, high[CELL_VECTORS] = {0};
    for (Size at = 0; at < count; at++) EACH(v, CELL_VECTORS) {
        const Halves pairs = panel[order[at]].part[v];
        both[v] += pairs, high[v] += pairs >> 8;
    }
    _Alignas(64) int16_t sums[2 * CELL_PAIRS];
    const uint16_t excess = (uint16_t)(128 * count);
    EACH(v, CELL_VECTORS) {
        ((Halves *)sums)[v] = both[v] - (high[v] << 8) - excess;
        ((Halves *)sums)[CELL_VECTORS + v] = high[v] - excess;
    }
    if (wide == 2 * CELL_PAIRS) for (Size i = 0; i < 2 * CELL_PAIRS; i++) total[i] += sums[i];
    else for (Size i = 0; i < wide; i++) total[i] += sums[i];
}

KERNEL Status cell_sums(const int8_t *block, Size features, Size rows, const int16_t *weights, Size models,
                        const int16_t *dither, const int8_t *steps, Size count, const uint8_t *strides, Size groups,
                        int32_t *total) {
    PanelRow *panel = zeros(round_up(least(rows, CELL_SPAN), WIDTH / 2) * sizeof *panel);
    uint16_t(*orders)[CELL_SPAN + CELLS] = scratch(groups * sizeof *orders);
    const Status status = panel && orders ? DONE : NO_MEMORY;
    for (Size row = 0; status == DONE && row < rows; row += CELL_SPAN) {
        const Size span = least(CELL_SPAN, rows - row);
        const Weighed from = {block + row, weights + row, dither + row, features, models * features, rows};
        for (Size g = 0; g < groups; g++)
            sort_by_cell(steps + row, rows, strides + g * count, count, span, orders[g], orders[g] + CELL_SPAN);
        for (Size first = 0; first < from.count; first += 2 * CELL_PAIRS) {
            turn_panel(from, first, span, panel);
            for (Size g = 0; g < groups; g++)
                for (Size c = 1; c < CELLS; c++)
                    for (Size at = orders[g][CELL_SPAN + c - 1], end = orders[g][CELL_SPAN + c]; at < end; at += CELL_RUN)
                        add_run(panel, orders[g] + at, least(CELL_RUN, end - at), least(2 * CELL_PAIRS, from.count - first),
                                total + (g * CELLS + c) * from.count + first);
        }
    }
    free(panel), free(orders);
    return status;
}
