/* Integer sums over a block of features. They are exact, so their order is free. */

enum {
    SAFE_TERMS = 256,      /* products of a byte and a short that 32 bits can hold: 256 x 2**7 x 2**15 = 2**30 */
    PAIRS = REGISTERS / 8, /* of features, which `predict` holds in registers */
};

/* Lane i of pairs[k] gets byte 4 i + k of both vectors, as shorts. */
INLINE void pair_up(Bytes first, Bytes second, Shorts pairs[4]) {
    Words a = (Words)first, b = (Words)second;
    Words halves[2] = {(a & 0xffff) | b << 16, a >> 16 | (b & 0xffff0000)};
    EACH(h, 2) {
        pairs[2 * h] = (Shorts)((Halves)halves[h] << 8) >> 8;
        pairs[2 * h + 1] = (Shorts)halves[h] >> 8;
    }
}

/* One model's coefficients for a strip of 2 PAIRS features. */
typedef union {
    int16_t each[2 * PAIRS];
    int32_t paired[PAIRS];
} Strip;

/* Add the strip's terms to `sums`, (rows / WIDTH, models, 4). A read beyond the last row goes on into the
 * next feature, which does no harm, but never beyond the block's remaining `bytes`. */
INLINE void predict_strip(const int8_t *block, Size bytes, Size rows, const Strip *strips, Size models, Ints *sums) {
    Size last = models;
    while (last && !memcmp(strips + last - 1, &(Strip){{0}}, sizeof(Strip))) last--;
    const int inside = (2 * PAIRS - 1) * rows + round_up(rows, WIDTH) <= bytes;
    for (Size row = 0; last && row < rows; row += WIDTH, sums += 4 * models) {
        Shorts pairs[PAIRS][4];
        Bytes values[2 * PAIRS];
        if (inside) EACH(f, 2 * PAIRS) values[f] = *(const Bytes *)(block + f * rows + row);
        else EACH(f, 2 * PAIRS) values[f] = load_some(block, f * rows + row, bytes);
        EACH(p, PAIRS) pair_up(values[2 * p], values[2 * p + 1], pairs[p]);
        for (Size m = 0; m < last; m++) EACH(k, 4) {
            Ints sum = sums[4 * m + k];
            EACH(p, PAIRS) sum = add_pairs(sum, pairs[p][k], (Shorts)(strips[m].paired[p] + (Ints){0}));
            sums[4 * m + k] = sum;
        }
    }
}

/* Move `sums` into `total`, whose models are `stride` apart. */
INLINE void flush(int32_t *sums, Size rows, Size models, int64_t *total, Size stride) {
    for (Size row = 0; row < rows; row += WIDTH)
        for (Size m = 0; m < models; m++, sums += WIDTH) {
            int32_t ordered[WIDTH];
            for (int i = 0; i < LANES; i++) EACH(k, 4) ordered[4 * i + k] = sums[k * LANES + i];
            for (Size i = 0; i < least(WIDTH, rows - row); i++) total[m * stride + row + i] += ordered[i];
            memset(sums, 0, sizeof ordered);
        }
}

/* The coefficients, strip by strip. */
KERNEL Strip *strips_of(const int16_t *coefficients, Size features, Size models) {
    Strip *strips = calloc((features / (2 * PAIRS) + 1) * models + 1, sizeof *strips);
    for (Size m = 0; strips && m < models; m++)
        for (Size f = 0; f < features; f++)
            strips[f / (2 * PAIRS) * models + m].each[f % (2 * PAIRS)] = coefficients[m * features + f];
    return strips;
}

KERNEL void predict_strips(const int8_t *block, Size features, Size rows, const Strip *strips, Size models,
                           int32_t *sums) {
    for (Size f = 0; f < features; f += 2 * PAIRS, strips += models)
        predict_strip(block + f * rows, (features - f) * rows, rows, strips, models, (Ints *)sums);
}

KERNEL Status predict(const int8_t *block, Size features, Size rows, const int16_t *coefficients, Size models,
                      int64_t *total) {
    int32_t *sums = zeros(round_up(rows, WIDTH) * models * sizeof *sums);
    Strip *strips = strips_of(coefficients, features, models);
    const Status status = sums && strips ? DONE : NO_MEMORY;
    for (Size f = 0; status == DONE && f < features; f += SAFE_TERMS) {
        const Strip *first = strips + f / (2 * PAIRS) * models;
        predict_strips(block + f * rows, least(SAFE_TERMS, features - f), rows, first, models, sums);
        flush(sums, rows, models, total, rows);
    }
    free(sums), free(strips);
    return status;
}

/* Add the sums of four features, of which `count` are real, to `models` (at most three) rows of `total`. */
INLINE void accumulate_tile(const int8_t *block, Size count, Size features, Size rows, const int16_t *residuals,
                            const int models, int64_t *total) {
    const Size step = WIDTH / 2, whole = rows - rows % step;
    const int8_t *feature[4];
    EACH(f, 4) feature[f] = block + least(f, count - 1) * rows;
    for (Size start = 0; start < whole; start += SAFE_TERMS * LANES) {
        Ints sums[4][3] = {0};
        for (Size row = start; row < least(start + SAFE_TERMS * LANES, whole); row += step) EACH(f, 4) {
            Shorts values = widened(feature[f] + row);
            EACH(m, models) sums[f][m] = add_pairs(sums[f][m], values, *(const Shorts *)(residuals + m * rows + row));
        }
        EACH(m, models) {
            Ints high[4], low[4]; /* since the lanes' sum may not fit */
            EACH(f, 4) high[f] = sums[f][m] >> 16, low[f] = sums[f][m] & 0xffff;
            const Four highs = lane_sums(high), lows = lane_sums(low);
            EACH(f, 4) if (f < count) total[m * features + f] += highs[f] * INT64_C(65536) + lows[f];
        }
    }
    for (Size f = 0; f < count; f++) EACH(m, models) {
        int64_t rest = 0;
        for (Size row = whole; row < rows; row++) rest += feature[f][row] * residuals[m * rows + row];
        total[m * features + f] += rest;
    }
}

KERNEL Status accumulate(const int8_t *block, Size features, Size rows, const int16_t *residuals, Size models,
                         int64_t *total) {
    for (Size f = 0; f < features; f += 4)
        for (Size m = 0; m < models; m += 3) EACH(more, 3) if (least(models - m, 3) == more + 1)
            accumulate_tile(block + f * rows, least(4, features - f), features, rows, residuals + m * rows, more + 1,
                            total + m * features + f);
    return DONE;
}

KERNEL void weigh(const int8_t *restrict block, Size features, Size rows, const int16_t *restrict weights,
                  const int16_t *restrict dither, int8_t *restrict weighed) {
    for (Size f = 0; f < features; f++, block += rows, weighed += rows)
        for (Size row = 0; row < rows; row++)
            weighed[row] = (int8_t)((uint16_t)(block[row] * weights[row] + dither[row]) >> 8);
}

/* One row's residuals and weights for two models, or a bin's sums of them. */
typedef int64_t Tally __attribute__((vector_size(32), aligned(8), may_alias));

/* Which of up to 64 rows are not zero. */
INLINE uint64_t present_rows(const int8_t *feature, Size rows) {
    uint64_t present = 0;
    for (Size at = 0; at < 64 && at < rows; at += 8) {
        uint64_t bytes = 0;
        if (at + 8 <= rows) memcpy(&bytes, feature + at, 8);
        else memcpy(&bytes, feature + at, rows - at);
        const uint64_t low = UINT64_C(0x7f7f7f7f7f7f7f7f), tops = (((bytes & low) + low) | bytes) & ~low;
        present |= (tops >> 7) * UINT64_C(0x0102040810204080) >> 56 << at; /* gathers the eight top bits */
    }
    return present;
}

/* Most features are rules, which are 0 or FULL_SCALE. So zeros are skipped, and with two models a row at FULL_SCALE
 * takes one vector addition. */
KERNEL Status histogram(const int16_t *codes, const int32_t *covariate, const int8_t *block, Size features,
                        Size rows, const int16_t *residuals, const int16_t *weights, Size models,
                        int64_t *total) {
    uint16_t *bins = scratch(rows * sizeof *bins);
    Tally *full = scratch(rows * sizeof *full);
    Status status = bins && full ? DONE : NO_MEMORY;
    for (Size row = 0; status == DONE && models == 2 && row < rows; row++) EACH(m, 2) {
        full[row][m] = FULL_SCALE * residuals[m * rows + row];
        full[row][2 + m] = FULL_SCALE * FULL_SCALE * weights[m * rows + row];
    }
    for (Size f = 0; status == DONE && f < features; f++, block += rows, total += BINS * 2 * models) {
        const int16_t *own = codes + covariate[f] * rows;
        uint16_t seen = 0;
        for (Size row = 0; row < rows; row++) seen |= bins[row] = (uint16_t)((own[row] == BLANK ? 0 : own[row]) + BINS / 2);
        if (seen >= BINS) status = OUT_OF_RANGE;
        for (Size start = 0; status == DONE && start < rows; start += 64)
            for (uint64_t present = present_rows(block + start, rows - start); present; present &= present - 1) {
                const Size row = start + __builtin_ctzll(present);
                const int32_t value = block[row], square = value * value;
                int64_t *sums = total + bins[row] * 2 * models;
                if (models == 2 && value == FULL_SCALE) *(Tally *)sums += full[row];
                else if (models == 2) EACH(m, 2) sums[m] += value * residuals[m * rows + row], sums[2 + m] += square * weights[m * rows + row];
                else for (Size m = 0; m < models; m++)
                    sums[m] += value * residuals[m * rows + row], sums[models + m] += square * weights[m * rows + row];
            }
    }
    free(bins), free(full);
    return status;
}
