/* Choosing rows and looking codes up. Twins of rows.py, and of `take` in features.py. */

enum { WINDOW = 16, MOVES = 512 }; /* bytes that one shuffle reads; shuffles planned at a time */

typedef struct {
    uint8_t order[WINDOW];
    Size from, to;
} Move;

/* Chosen rows that lie close together move in one shuffle, and every column shares the plan. A move writes a
 * whole window, whose tail the next move overwrites. Returns how many rows are done. */
INLINE Size take_windows(const char *values, Size columns, Size rows, const int64_t *chosen, Size count, char *taken,
                         const int size) {
    Size done = 0;
#ifdef shuffle_window
    const Size span = WINDOW / size;
    for (Size planned = MOVES; planned == MOVES;) {
        Move moves[MOVES];
        for (planned = 0; planned < MOVES && done + span <= count && chosen[done] + span <= rows; planned++) {
            const Size first = chosen[done];
            Move *move = moves + planned;
            move->from = first * size, move->to = done * size;
            uint32_t outside = 1 << span; /* with no branches, since a choice of rows is unpredictable */
            EACH(i, WINDOW / size) {
                const uint64_t offset = (uint64_t)(chosen[done + i] - first);
                const uint16_t bytes = (uint16_t)(size == 1 ? offset : offset * 0x202 + 0x100);
                memcpy(move->order + i * size, &bytes, size);
                outside |= (uint32_t)(offset >= (uint64_t)span) << i;
            }
            done += __builtin_ctz(outside);
        }
        for (Size c = 0; c < columns; c++) {
            const char *from = values + c * rows * size;
            char *to = taken + c * count * size;
            for (Size i = 0; i < planned; i++) shuffle_window(from + moves[i].from, moves[i].order, to + moves[i].to);
        }
    }
#endif
    return done;
}

INLINE void take_sized(const char *values, Size columns, Size rows, const int64_t *chosen, Size count, char *taken,
                       const int size) {
    const Size done = columns < 3 ? 0 : take_windows(values, columns, rows, chosen, count, taken, size);
    for (Size c = 0; c < columns; c++)
        for (Size i = done; i < count; i++)
            memcpy(taken + (c * count + i) * size, values + (c * rows + chosen[i]) * size, size);
}

KERNEL void take(const char *values, Size columns, Size rows, const int64_t *chosen, Size count, char *taken, int size) {
    if (size == 1) take_sized(values, columns, rows, chosen, count, taken, 1);
    else take_sized(values, columns, rows, chosen, count, taken, 2);
}

KERNEL void look_up(const int16_t *restrict table, Size size, const int16_t *restrict codes, Size count,
                    int16_t *restrict found) {
    const uint16_t mask = (uint16_t)(size - 1);
    _Pragma("GCC unroll 4") for (Size i = 0; i < count; i++) found[i] = table[(uint16_t)codes[i] & mask];
}

KERNEL void choose(const double *restrict pair, const uint8_t *restrict second, Size count, double *restrict chosen) {
    for (Size i = 0; i < count; i++) {
        const double a = pair[i], b = pair[count + i];
        chosen[i] = second[i] ? b : a;
    }
}
