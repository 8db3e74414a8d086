/* Compressed rows, as exact/sparse.py and data/omop/history.py define them. Apart from the products, every
 * processor takes the same path. Each index is checked as it is used, which saves a pass. */
enum { WINDOW_BITS = 8 };

static int rises_within(const int64_t *starts, Size count, Size limit) {
    int sound = count > 0 && starts[0] >= 0 && starts[count - 1] <= limit;
    for (Size i = 1; i < count; i++) sound &= starts[i - 1] <= starts[i];
    return sound;
}

static Status flag_products(Call *call, int to_rows) {
    if (SIZE('s') != SIZE('r') + 1 || !rises_within(ARRAY(0), SIZE('s'), SIZE('n'))) return OUT_OF_RANGE;
    const Flags flags = {ARRAY(0), ARRAY(1), SIZE('r'), SIZE('w'), (int)call->array[1].itemsize};
    return kernels->flag_products(flags, to_rows, ARRAY(2), SIZE('k'), ARRAY(3));
}

FUNCTION(flag_row_sums, "qs in qkw qkr!") { return flag_products(call, 1); }

FUNCTION(short_flag_row_sums, "qs Hn qkw qkr!") { return flag_products(call, 1); }

FUNCTION(flag_column_sums, "qs in qkr qkw!") { return flag_products(call, 0); }

FUNCTION(short_flag_column_sums, "qs Hn qkr qkw!") { return flag_products(call, 0); }

FUNCTION(history_flags, "qr qr In ic Bw qs! io!") {
    const int64_t *firsts = ARRAY(0), *stops = ARRAY(1);
    const uint32_t *entries = ARRAY(2);
    const int32_t *places = ARRAY(3);
    const uint8_t *masks = ARRAY(4);
    int64_t *starts = ARRAY(5);
    int32_t *restrict columns = ARRAY(6);
    const Size windows = SIZE('w'), concepts = SIZE('c');
    if (SIZE('s') != SIZE('r') + 1) return OUT_OF_RANGE;
    Size count = starts[0] = 0;
    for (Size row = 0; row < SIZE('r'); row++) {
        const int64_t first = firsts[row], stop = stops[row];
        if (first < 0 || stop > SIZE('n') || count + (stop - first) * windows > SIZE('o')) return OUT_OF_RANGE;
        int32_t last = -1;
        uint8_t held = 0;
        Size run = count;
        for (int64_t at = first; at < stop; at++) {
            if (entries[at] >> WINDOW_BITS >= concepts) return OUT_OF_RANGE;
            const int32_t place = places[entries[at] >> WINDOW_BITS];
            /* A concept that shares its place with the last one writes that place's flags again. */
            const int is_new = place != last;
            run = count = is_new ? count : run;
            held = ((is_new ? 0 : held) | entries[at]) & -(place >= 0);
            last = place;
            for (Size window = 0; window < windows; window++) {
                columns[count] = place * windows + window;
                count += (held & masks[window]) != 0;
            }
        }
        starts[row + 1] = count;
    }
    return DONE;
}

FUNCTION(with_ancestors, "qs In qf ia qs! Io!") {
    const int64_t *starts = ARRAY(0), *firsts = ARRAY(2);
    const uint32_t *entries = ARRAY(1);
    const int32_t *ancestors = ARRAY(3);
    int64_t *new_starts = ARRAY(4);
    uint32_t *spread = ARRAY(5);
    const Size concepts = SIZE('f') - 1, words = concepts / 64 + 1, room = SIZE('o');
    if (!rises_within(starts, SIZE('s'), SIZE('n')) || !rises_within(firsts, SIZE('f'), SIZE('a')) ||
        !all_below(ancestors, SIZE('a'), concepts))
        return OUT_OF_RANGE;
    uint64_t *present = calloc(words, sizeof *present + 64); /* a bit for each concept, and then its windows */
    if (!present) return NO_MEMORY;
    uint8_t *windows = (uint8_t *)(present + words);
    Size count = new_starts[0] = 0;
    Status status = DONE;
    for (Size row = 0; row + 1 < SIZE('s') && status == DONE; row++) {
        Size most = count;
        for (int64_t at = starts[row], stop = starts[row + 1]; at < stop; at++) {
            const uint32_t entry = entries[at], concept = entry >> WINDOW_BITS;
            if (concept >= concepts) {
                status = OUT_OF_RANGE;
                break;
            }
            most += firsts[concept + 1] - firsts[concept];
            for (int64_t each = firsts[concept], last = firsts[concept + 1]; each < last; each++) {
                const uint32_t ancestor = ancestors[each];
                present[ancestor / 64] |= (uint64_t)1 << ancestor % 64;
                windows[ancestor] |= entry;
            }
        }
        if (most > room) status = OUT_OF_RANGE;
        for (Size word = 0; word < words && status == DONE; word++) {
            for (uint64_t bits = present[word]; bits; bits &= bits - 1) {
                const uint32_t ancestor = word * 64 + __builtin_ctzll(bits);
                spread[count++] = ancestor << WINDOW_BITS | windows[ancestor];
                windows[ancestor] = 0;
            }
            present[word] = 0;
        }
        new_starts[row + 1] = count;
    }
    free(present);
    return status;
}
