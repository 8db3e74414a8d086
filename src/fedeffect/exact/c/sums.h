/* Integer sums over a block of features. They are exact, so their order is free. */

enum { SAFE_TERMS = 256 }; /* products of a byte and a short that 32 bits can hold: 256 x 2**7 x 2**15 = 2**30 */

INLINE const int8_t *line_of(Block block, Size feature) { return block.at + block.places[feature] * block.stride; }

/* Lane i of pairs[k] gets byte 4 i + k of both vectors, as shorts. */
INLINE void pair_up(Bytes first, Bytes second, Shorts pairs[4]) {
    Words a = (Words)first, b = (Words)second;
    Words halves[2] = {(a & 0xffff) | b << 16, a >> 16 | (b & 0xffff0000)};
    EACH(h, 2) {
        pairs[2 * h] = (Shorts)((Halves)halves[h] << 8) >> 8;
        pairs[2 * h + 1] = (Shorts)halves[h] >> 8;
    }
}

/* Add the sums of four features, of which `count` are real, to `models` (at most three) rows of `total`. */
INLINE void accumulate_tile(Block block, Size first, Size count, const int16_t *residuals, const int models, int64_t *total) {
    const Size features = block.features, rows = block.rows, step = WIDTH / 2, whole = rows - rows % step;
    const int8_t *feature[4];
    EACH(f, 4) feature[f] = line_of(block, first + least(f, count - 1));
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

KERNEL Status accumulate(Block block, const int16_t *residuals, Size models, int64_t *total) {
    for (Size f = 0; f < block.features; f += 4)
        for (Size m = 0; m < models; m += 3) EACH(more, 3) if (least(models - m, 3) == more + 1)
            accumulate_tile(block, f, least(4, block.features - f), residuals + m * block.rows, more + 1,
                            total + m * block.features + f);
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
