/* The pages of a site's store, as data/omop/pages.py and codings.py define them. A cell has 0 to 4 bytes. */
static inline __attribute__((always_inline)) uint32_t cell_at(const void *cells, const Size width, Size row) {
    return width == 2   ? ((const uint16_t *)cells)[row]
           : width == 4 ? ((const uint32_t *)cells)[row]
           : width == 1 ? ((const uint8_t *)cells)[row]
                        : 0;
}

static inline __attribute__((always_inline)) Status pick_by(Call *call, const Size code_width, const Size day_width) {
    const int64_t *firsts = ARRAY(0), *stops = ARRAY(1), *earliest = ARRAY(2), *latest = ARRAY(3), *layout = ARRAY(7);
    const void *code_cells = ARRAY(4), *day_cells = ARRAY(5);
    const uint8_t *wanted = ARRAY(6);
    int32_t *restrict rows = ARRAY(8), *restrict owners = rows + SIZE('n');
    int32_t *restrict codes = owners + SIZE('n'), *restrict days = codes + SIZE('n');
    const Size held = layout[0], known = SIZE('w');
    const int64_t base = layout[1], blank = layout[2] ? 0 : -1;
    Size count = 0;
    for (Size owner = 0; owner < SIZE('r'); owner++) {
        const int64_t first = firsts[owner], stop = stops[owner], low = earliest[owner], high = latest[owner];
        if (first < 0 || stop < first || stop > held || stop - first > SIZE('n') - count) return OUT_OF_RANGE;
        for (int64_t row = first; row < stop; row++) {
            const uint32_t code = cell_at(code_cells, code_width, row);
            if (code >= known) return OUT_OF_RANGE;
            if (!wanted[code]) continue;
            const int64_t cell = cell_at(day_cells, day_width, row), day = cell == blank ? INT32_MIN : cell + base;
            rows[count] = row, owners[count] = owner, codes[count] = code, days[count] = day;
            count += (day >= low) & (day <= high);
        }
    }
    call->result = count;
    return DONE;
}

FUNCTION(pick_rows, "qr qr qr qr Bc Bd ?w q3 i4n!") {
    const Size held = ((int64_t *)ARRAY(7))[0];
    if (held < 1 || held > INT32_MAX || SIZE('r') > INT32_MAX)
        return OUT_OF_RANGE;
    const Size code_width = SIZE('c') / held, day_width = SIZE('d') / held;
    if (code_width == 2 && day_width == 2) return pick_by(call, 2, 2);
    if (code_width == 4 && day_width == 2) return pick_by(call, 4, 2);
    return pick_by(call, code_width, day_width);
}

/* `slots` is a hash table of the first `count` pairs' numbers, from 1. It gives the new count. */
FUNCTION(number_pairs, "qn qn q1 is! qp2! in!") {
    const int64_t *firsts = ARRAY(0), *seconds = ARRAY(1);
    int32_t *slots = ARRAY(3), *numbers = ARRAY(5);
    int64_t(*pairs)[2] = ARRAY(4);
    Size count = *(int64_t *)ARRAY(2);
    const Size mask = SIZE('s') - 1;
    if (count < 0 || count + SIZE('n') > SIZE('p') || SIZE('p') > mask || mask > INT32_MAX || (mask & (mask + 1)))
        return OUT_OF_RANGE;
    for (Size i = 0; i < SIZE('n'); i++) {
        const int64_t first = firsts[i], second = seconds[i];
        Size at = (((uint64_t)first + (uint64_t)second * 0xD6E8FEB86659FD93u) * 0x9E3779B97F4A7C15u >> 32) & mask;
        for (Size tries = 0;; at = (at + 1) & mask) {
            const int32_t number = slots[at];
            if (number < 0 || number > count || tries++ > mask) return OUT_OF_RANGE;
            if (!number) pairs[count][0] = first, pairs[count][1] = second, slots[at] = ++count;
            if (!number || (pairs[number - 1][0] == first && pairs[number - 1][1] == second)) break;
        }
        numbers[i] = slots[at] - 1;
    }
    call->result = count;
    return DONE;
}
