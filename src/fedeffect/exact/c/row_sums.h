/* Twins of row_sums.py and table_products.py. Sums have no sign, so that they may wrap round as NumPy's do. */

static const double ROW_ONE = 0x1p20, ROW_FULL = 0x1p36;

#if WIDTH == 64
/* Without the addition, GCC makes this one call that it cannot vectorise. */
INLINE uint64_t whole_number(double x) { return (uint64_t)(int64_t)(rint(x) + 0.0); }
#else
/* Narrower vectors have no such conversion. So each half of the number is rounded into the lowest bits of a sum. */
INLINE uint64_t whole_number(double x) {
    const double high = x * 0x1p-32 + WHOLE, low = x - (high - WHOLE) * 0x1p32 + WHOLE;
    uint64_t high_bits, low_bits;
    memcpy(&high_bits, &high, sizeof high), memcpy(&low_bits, &low, sizeof low);
    return (high_bits << 32) + low_bits - WHOLE_BITS;
}
#endif

INLINE double within(double x, double low, double high) { return x = x > low ? x : low, x < high ? x : high; }

KERNEL void masked_sums(const uint8_t *masks, Size count, const double *values, Size rows, uint64_t *sums) {
    memset(sums, 0, count * sizeof *sums);
    for (Size row = 0; row < rows; row += 8 * STRETCH) {
        const Size length = least(8 * STRETCH, rows - row);
        uint64_t units[8 * STRETCH];
        for (Size i = 0; i < length; i++) units[i] = whole_number(values[row + i] * ROW_ONE);
        for (Size m = 0; m < count; m++) {
            uint64_t sum = 0;
            for (Size i = 0; i < length; i++) sum += units[i] & -(uint64_t)masks[m * rows + row + i];
            sums[m] += sum;
        }
    }
}

INLINE void add_moments(const double (*terms)[STRETCH + 1], Size count, uint64_t *total) {
    static const int LEFT[] = {0, 0, 0, 0, 1, 1, 1, 2, 2, 3, 4, 5}, RIGHT[] = {0, 1, 2, 3, 1, 2, 3, 2, 3, 3, 4, 5};
    uint64_t sums[MOMENTS] = {0};
    for (Size i = 0; i < count; i++) {
        EACH(t, 6) sums[t] += whole_number(terms[t][i]);
        EACH(p, 12) sums[6 + p] += whole_number(terms[LEFT[p]][i] / ROW_FULL * terms[RIGHT[p]][i]);
    }
    for (int at = 0; at < MOMENTS; at++) total[at] += sums[at];
}

/* Place 0 holds the last patient of the stretch before, whose rows may go on. */
KERNEL void moments(const uint8_t *first, const uint8_t *treated, const double *members, const double *means,
                    const double *const own[3], const double *its_steps, Size rows, uint64_t *sums) {
    double terms[6][STRETCH + 1], steps[6];
    EACH(t, 6) terms[t][0] = 0, steps[t] = its_steps[t];
    for (Size row = 0; row < rows; row += STRETCH) {
        const Size length = least(STRETCH, rows - row);
        for (Size i = 0, r = row; i < length; i++, r++) EACH(arm, 2) {
            const double in_arm = arm ? (double)treated[r] : 1.0 - treated[r];
            terms[arm][i + 1] = rint((members[r] + in_arm * own[0][r]) * steps[arm]);
            terms[2 + arm][i + 1] = rint((members[r] * means[arm * rows + r] + in_arm * own[1][r]) * steps[2 + arm]);
            terms[4 + arm][i + 1] = rint(in_arm * own[2][r] * steps[4 + arm]);
        }
        Size last = length;
        if (memchr(first + row, 0, (unsigned)length)) {
            last = 0;
            for (Size i = 0; i < length; i++) {
                last += first[row + i] != 0;
                EACH(t, 6) terms[t][last] = terms[t][i + 1] + terms[t][last] * !first[row + i];
            }
        }
        add_moments(terms, last, sums);
        EACH(t, 6) terms[t][0] = terms[t][last];
    }
    add_moments(terms, 1, sums);
}

KERNEL Status binned_sums(const int16_t *bins, const uint8_t *treated, const double *weights, const double *shares,
                          Size rows, const double *limits, Size size, const uint64_t *values, Size terms, uint64_t *sums) {
    typedef uint64_t Two __attribute__((vector_size(16), may_alias));
    Two *by_cell = zeros(2 * size * sizeof *by_cell);
    if (!by_cell) return NO_MEMORY;
    for (Size row = 0; row < rows; row += STRETCH) {
        const Size length = least(STRETCH, rows - row);
        int32_t cells[STRETCH];
        double its_limits[STRETCH];
        _Alignas(64) uint64_t held[STRETCH][2];
        for (Size i = 0; i < length; i++) cells[i] = bins[row + i] + (treated[row + i] ? (int32_t)size : 0);
        for (Size i = 0; i < length; i++) its_limits[i] = limits[cells[i]];
        for (Size i = 0; i < length; i++) {
            const double most = its_limits[i] * shares[row + i];
            EACH(k, 2) held[i][k] = whole_number(within(weights[k * rows + row + i], -most, most) * ROW_ONE);
        }
        for (Size i = 0; i < length; i++) by_cell[cells[i]] += *(Two *)held[i];
    }
    for (Size term = 0; term < terms; term++) EACH(arm, 2) {
        uint64_t sum[2] = {0};
        for (Size bin = 0; bin < size; bin++) EACH(k, 2) sum[k] += by_cell[arm * size + bin][k] * values[term * size + bin];
        EACH(k, 2) sums[(2 * k + arm) * terms + term] = sum[k];
    }
    free(by_cell);
    return DONE;
}

KERNEL void exposures(const uint8_t *treated, const double *weights, const double *times, Size rows, const double *table,
                      Size width, const int64_t *columns, const double *most, const double *starts, const double *paces,
                      const double *rates, const double *steps, Size intervals, uint64_t *sums, double *restrict totals) {
    const double control_steps = steps[0], further_steps = steps[1] - steps[0];
    int is_in_order = 1;
    for (Size row = 0; row < rows; row++) is_in_order &= columns[row] == row;
    for (Size row = 0; row < rows; row += STRETCH)
        for (Size k = 0; k < intervals; k++) {
            const double start = starts[k], pace = paces[k], rate = rates[k];
            const Size length = least(STRETCH, rows - row);
            double taken[STRETCH];
            const double *factors = is_in_order ? table + k * width + row : taken;
            uint64_t both = 0, of_treated = 0;
            if (is_in_order) for (Size i = 0; i < length; i += 8) __builtin_prefetch(factors + length + i, 0, 2);
            else for (Size i = 0; i < length; i++) taken[i] = table[k * width + columns[row + i]];
            for (Size i = 0, r = row; i < length; i++, r++) {
                const double factor = factors[i] < most[r] ? factors[i] : most[r];
                const double weighted = weights[r] * factor * within((times[r] - start) * pace, 0, 1);
                const uint64_t units = whole_number(weighted * (control_steps + further_steps * treated[r]));
                both += units;
                of_treated += units & -(uint64_t)treated[r];
                totals[r] += weighted * rate;
            }
            sums[k] += both - of_treated;
            sums[intervals + k] += of_treated;
        }
}

KERNEL Status table_products(const Tables *tables, const int16_t *bins, Size rows, int16_t *values, float *lengths) {
    enum { ROWS = 64 };
    typedef float Quad __attribute__((vector_size(16), may_alias));
    float(*columns)[ROWS] = zeros((tables->columns + tables->features) * sizeof *columns);
    if (!columns) return NO_MEMORY;
    float(*products)[ROWS] = columns + tables->columns;
    for (Size row = 0; row < rows; row += ROWS) {
        const Size count = least(ROWS, rows - row);
        const float *table = tables->values;
        for (Size t = 0, column = 0; t < tables->count; t++) {
            const Size width = tables->shapes[t][1];
            for (Size i = 0; i < count; i += 4) {
                const float *at[4];
                EACH(k, 4) at[k] = table + bins[t * rows + row + least(i + k, count - 1)] * width;
                for (Size c = 0; c < width; c++)
                    *(Quad *)(columns[column + c] + i) = (Quad){at[0][c], at[1][c], at[2][c], at[3][c]};
            }
            column += width;
            table += tables->shapes[t][0] * width;
        }
        float squares[ROWS] = {0}, shrinking[ROWS];
        for (Size f = 0; f < tables->features; f++) {
            const int32_t *its = tables->factors[f];
            const float scale = tables->scales[f], *a = columns[its[0]], *b = columns[its[1]], *c = columns[its[2]];
            _Pragma("GCC ivdep") for (int i = 0; i < ROWS; i++) {
                products[f][i] = scale * a[i] * b[i] * c[i];
                squares[i] += products[f][i] * products[f][i];
            }
        }
        for (int i = 0; i < ROWS; i++) {
            squares[i] = sqrtf(squares[i]);
            shrinking[i] = tables->longest / (squares[i] > tables->longest ? squares[i] : tables->longest);
        }
        for (Size f = 0; f < tables->features; f++) {
            int16_t shorts[ROWS], *line = values + f * rows + row;
            EACH(half, 2) __builtin_prefetch(line + ROWS + half * ROWS / 2, 1, 2);
            for (int i = 0; i < ROWS; i++) shorts[i] = (int16_t)(int32_t)rintf(products[f][i] * shrinking[i]);
            if (count == ROWS) memcpy(line, shorts, sizeof shorts);
            else memcpy(line, shorts, count * sizeof *shorts);
        }
        memcpy(lengths + row, squares, count * sizeof *lengths);
    }
    free(columns);
    return DONE;
}
