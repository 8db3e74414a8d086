/* Twins of the products in sparse.py. Eight functions at a time share a vector of 32-bit sums, which wrap round.
 * Those are moved into 64 bits before any could be out of range. Each index is checked as it is used. */

enum { FUNCTIONS = 8 };
typedef uint32_t Eight __attribute__((vector_size(4 * FUNCTIONS), may_alias));

INLINE uint32_t column_at(Flags flags, int64_t at, const int size) {
    return size == 2 ? ((const uint16_t *)flags.columns)[at] : ((const uint32_t *)flags.columns)[at];
}

INLINE uint64_t size_of(int64_t value) { return value < 0 ? -(uint64_t)value : (uint64_t)value; }

INLINE Status some_row_sums(Flags flags, const int size, const int64_t *values, Size count, Eight *table, uint64_t *sums) {
    uint64_t largest = 1;
    for (Size f = 0; f < count; f++)
        for (Size c = 0; c < flags.width; c++) largest |= size_of(values[f * flags.width + c]);
    const int64_t safe = count > 1 ? INT32_MAX / largest : 0; /* terms in a lane */
    for (Size c = 0; safe && c < flags.width; c++)
        for (Size f = 0; f < count; f++) table[c][f] = (uint32_t)values[f * flags.width + c];
    for (Size row = 0; row < flags.rows; row++) {
        const int64_t start = flags.starts[row], stop = flags.starts[row + 1];
        Eight lanes = {0};
        if (stop - start <= safe) _Pragma("GCC unroll 4") for (int64_t at = start; at < stop; at++) {
            if (column_at(flags, at, size) >= flags.width) return OUT_OF_RANGE;
            lanes += table[column_at(flags, at, size)];
        }
        uint32_t found[FUNCTIONS];
        memcpy(found, &lanes, sizeof found);
        for (Size f = 0; f < count; f++) {
            uint64_t sum = (uint64_t)(int32_t)found[f];
            if (stop - start > safe) _Pragma("GCC unroll 4") for (int64_t at = start; at < stop; at++) {
                if (column_at(flags, at, size) >= flags.width) return OUT_OF_RANGE;
                sum += (uint64_t)values[f * flags.width + column_at(flags, at, size)];
            }
            sums[f * flags.rows + row] = sum;
        }
    }
    return DONE;
}

INLINE void flush_lanes(Eight *table, Size width, Size count, uint64_t *sums) {
    for (Size f = 0; f < count; f++)
        for (Size c = 0; c < width; c++) sums[f * width + c] += (uint64_t)((const int32_t *)table)[c * FUNCTIONS + f];
    memset(table, 0, width * sizeof *table);
}

INLINE Status some_column_sums(Flags flags, const int size, const int64_t *values, Size count, Eight *table, uint64_t *sums) {
    uint64_t reached[FUNCTIONS][2] = {{0}}; /* by each function's positive values, and by its negative ones */
    for (Size row = 0; row < flags.rows; row++) {
        const int64_t start = flags.starts[row], stop = flags.starts[row + 1];
        uint32_t own[FUNCTIONS] = {0};
        int is_wide = count == 1, is_full = 0;
        for (Size f = 0; f < count; f++) {
            const int64_t value = values[f * flags.rows + row];
            is_wide |= size_of(value) > 1 << 26;
            is_full |= reached[f][value < 0] + size_of(value) > INT32_MAX;
        }
        if (is_full && !is_wide) flush_lanes(table, flags.width, count, sums), memset(reached, 0, sizeof reached);
        for (Size f = 0; f < count; f++) {
            const int64_t value = values[f * flags.rows + row];
            if (!is_wide) own[f] = (uint32_t)value, reached[f][value < 0] += size_of(value);
            else _Pragma("GCC unroll 4") for (int64_t at = start; at < stop; at++) {
                if (column_at(flags, at, size) >= flags.width) return OUT_OF_RANGE;
                sums[f * flags.width + column_at(flags, at, size)] += (uint64_t)value;
            }
        }
        Eight lanes;
        memcpy(&lanes, own, sizeof lanes);
        if (!is_wide) _Pragma("GCC unroll 4") for (int64_t at = start; at < stop; at++) {
            const uint32_t column = column_at(flags, at, size);
            if (column >= flags.width) return OUT_OF_RANGE;
            table[column] += lanes;
        }
    }
    if (count > 1) flush_lanes(table, flags.width, count, sums);
    return DONE;
}

/* `values` and `sums` have a line for each function. Sums by row are written, and those by column are added to. */
KERNEL Status flag_products(Flags flags, int to_rows, const int64_t *values, Size functions, uint64_t *sums) {
    Eight *table = zeros((functions > 1) * flags.width * sizeof *table);
    Status status = table ? DONE : NO_MEMORY;
    for (Size f = 0; status == DONE && f < functions; f += FUNCTIONS) EACH(half, 2) if (flags.size == 2 << half) {
        const Size count = least(FUNCTIONS, functions - f);
        status = to_rows ? some_row_sums(flags, 2 << half, values + f * flags.width, count, table, sums + f * flags.rows)
                         : some_column_sums(flags, 2 << half, values + f * flags.rows, count, table, sums + f * flags.width);
    }
    free(table);
    return status;
}
