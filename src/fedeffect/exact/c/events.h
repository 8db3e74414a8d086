/* Passes over the records in a site's store. Each is defined by the function in data/omop that calls it, and
 * checks each index as it is used. A cell has 0 to 4 bytes. */
#define DAY_AT(row) (cell_at(day_cells, day_width, row) ? (int32_t)(cell_at(day_cells, day_width, row) + base) : INT32_MIN)
#define PICK(at, row)                                                                                         \
    (rows[at] = (int32_t)(row) + shift, owners[at] = owner, days[at] = DAY_AT(row), codes[at] = cell_at(code_cells, code_width, row))

ALWAYS_INLINE Status pick_by(Call *call, const Size code_width, const Size day_width) {
    const int64_t *firsts = ARRAY(0), *stops = ARRAY(1), *origins = ARRAY(2), *earliest = ARRAY(3), *latest = ARRAY(4);
    const void *code_cells = ARRAY(5), *day_cells = ARRAY(6);
    const uint8_t *wanted = ARRAY(7);
    const int64_t *layout = ARRAY(8), held = layout[0], wants_all = layout[2];
    const uint32_t base = layout[1];
    const Size room = SIZE('n'), known = SIZE('w');
    int32_t *restrict rows = ARRAY(9), *restrict owners = rows + room, *restrict codes = owners + room;
    int32_t *restrict days = codes + room;
    Size count = 0;
    for (Size owner = 0; owner < SIZE('r'); owner++) {
        const int64_t first = firsts[owner], stop = stops[owner], low = earliest[owner], high = latest[owner];
        CHECK(first >= 0 && first <= stop && stop <= held && stop - first <= room - count);
        const int32_t shift = origins[owner] - first;
        /* Rows are marked before any is written: a store whose address waits for a load holds up later loads. */
        for (int64_t start = first; start < stop; start += 64) {
            const Size length = stop - start < 64 ? stop - start : 64;
            const uint64_t all = UINT64_MAX >> (64 - length);
            uint64_t marks = all;
            if (!wants_all) {
                marks = 0;
#pragma GCC unroll 8
                for (int64_t row = start + length - 1; row >= start; row--) {
                    const uint32_t code = cell_at(code_cells, code_width, row);
                    CHECK(code_width == 2 || code < known);
                    marks = 2 * marks + wanted[code];
                }
            }
            if (low > INT32_MIN || high < INT32_MAX) {
                const int32_t least = low < INT32_MIN ? INT32_MIN : low, most = high > INT32_MAX ? INT32_MAX : high;
                uint8_t is_timely[64] = {0};
                uint64_t timely = 0, eight;
                for (Size i = 0; i < length; i++) is_timely[i] = (DAY_AT(start + i) >= least) & (DAY_AT(start + i) <= most);
                for (int at = 0; at < 64; at += 8) /* the product gathers a bit from each byte */
                    memcpy(&eight, is_timely + at, 8), timely |= eight * 0x0102040810204080u >> 56 << at;
                marks &= low <= INT32_MAX && high >= INT32_MIN ? timely : 0;
            }
            if (marks == all) {
#pragma GCC ivdep
                for (Size i = 0; i < length; i++) PICK(count + i, start + i);
                count += length;
            } else
                for (; marks; marks &= marks - 1, count++) PICK(count, start + __builtin_ctzll(marks));
        }
    }
    call->result = count;
    return DONE;
}

FUNCTION(pick_rows, "qr qr qr qr qr Bc Bd ?w q3 i4n!") {
    const Size held = ((int64_t *)ARRAY(8))[0];
    CHECK(held > 0 && held <= INT32_MAX && SIZE('r') <= INT32_MAX && SIZE('w') > UINT16_MAX);
    const Size code_width = SIZE('c') / held, day_width = SIZE('d') / held;
    if (code_width == 2) return day_width == 2 ? pick_by(call, 2, 2) : pick_by(call, 2, day_width);
    return code_width == 4 ? pick_by(call, 4, day_width) : pick_by(call, code_width, day_width);
}

/* Gives how many keys own any of the rows, which rise. */
FUNCTION(find_owners, "Ik in in! qn!") {
    const uint32_t *sizes = ARRAY(0);
    const int32_t *rows = ARRAY(1);
    int32_t *restrict owners = ARRAY(2);
    int64_t *restrict keys = ARRAY(3), key = -1, stop = 0, count = 0;
    for (Size i = 0; i < SIZE('n'); i++) {
        count += rows[i] >= stop;
        for (; rows[i] >= stop; stop += sizes[key]) CHECK(++key < SIZE('k'));
        CHECK(count);
        keys[owners[i] = count - 1] = key;
    }
    call->result = count;
    return DONE;
}

FUNCTION(count_cells, "Hc qn!") {
    const uint16_t *cells = ARRAY(0);
    int64_t *counts = ARRAY(1);
    CHECK(SIZE('n') > UINT16_MAX);
    for (Size i = 0; i < SIZE('c'); i++) counts[cells[i]]++;
    return DONE;
}

/* A radix sort, since NumPy's sort of whole words is several times slower on some processors. */
FUNCTION(sort_keys, "qn! qn!") {
    enum { BITS = 10 };
    int64_t *keys = ARRAY(0), *order = ARRAY(1), least = INT64_MAX, most = INT64_MIN;
    const Size count = SIZE('n');
    struct __attribute__((packed)) { uint64_t above; uint32_t at; } *room, *from, *to, *other;
    CHECK(count <= UINT32_MAX);
    if (!(from = room = malloc(2 * count * sizeof *room + 1))) return NO_MEMORY;
    to = room + count;
    for (Size i = 0; i < count; i++) least = keys[i] < least ? keys[i] : least, most = keys[i] > most ? keys[i] : most;
    for (Size i = 0; i < count; i++) from[i].above = (uint64_t)keys[i] - least, from[i].at = i;
    for (int shift = 0; shift < 64 && ((uint64_t)most - least) >> shift; shift += BITS) {
        uint32_t starts[(1 << BITS) + 1] = {0};
        for (Size i = 0; i < count; i++) starts[(from[i].above >> shift) % (1 << BITS) + 1]++;
        for (int digit = 1; digit < 1 << BITS; digit++) starts[digit] += starts[digit - 1];
        for (Size i = 0; i < count; i++) to[starts[(from[i].above >> shift) % (1 << BITS)]++] = from[i];
        other = from, from = to, to = other;
    }
    for (Size i = 0; i < count; i++) keys[i] = from[i].above + least, order[i] = from[i].at;
    free(room);
    return DONE;
}

FUNCTION(take_ranges, "Bc qr qr Bo!") {
    const int64_t *firsts = ARRAY(1), *lengths = ARRAY(2);
    Size count = 0;
    for (Size i = 0; i < SIZE('r'); count += lengths[i++]) {
        CHECK(IS_BELOW(firsts[i], SIZE('c') + 1) && IS_BELOW(lengths[i], SIZE('c') - firsts[i] + 1));
        CHECK(lengths[i] <= SIZE('o') - count);
        memcpy((char *)ARRAY(3) + count, (char *)ARRAY(0) + firsts[i], lengths[i]);
    }
    return DONE;
}

ALWAYS_INLINE int64_t id_at(const void *ids, const Size width, Size row) {
    return width == 4 ? ((const int32_t *)ids)[row] : width == 8 ? ((const int64_t *)ids)[row] : 0;
}

#define SLOT_OF(first, second) (((uint64_t)(first) + (uint64_t)(second) * 0xD6E8FEB86659FD93u) * 0x9E3779B97F4A7C15u >> shift)

ALWAYS_INLINE Status find_pairs_by(Call *call, const Size first_width, const Size second_width) {
    const void *firsts = ARRAY(0), *seconds = ARRAY(1);
    const int32_t *slots = ARRAY(2);
    const int64_t(*pairs)[2] = ARRAY(3);
    int32_t *restrict numbers = ARRAY(4), doubted[256];
    const Size mask = SIZE('s') - 1, known = SIZE('p'), given = SIZE('n'), shift = __builtin_clzll(mask);
    for (Size start = 0; start < given; start += 256) {
        Size count = 0;
        for (Size i = start; i < start + 256 && i < given; i++) { /* with no branch, which most need not have */
            const int64_t first = id_at(firsts, first_width, i), second = id_at(seconds, second_width, i);
            const uint32_t held = slots[SLOT_OF(first, second)] - 1, number = numbers[i] = held < known ? held : 0;
            doubted[count] = i - start, count += (pairs[number][0] != first) | (pairs[number][1] != second);
        }
        while (count--) {
            const Size i = start + doubted[count];
            const int64_t first = id_at(firsts, first_width, i), second = id_at(seconds, second_width, i);
            numbers[i] = -1;
            for (Size at = SLOT_OF(first, second), tries = mask; tries--; at = (at + 1) & mask) {
                const uint32_t number = slots[at] - 1;
                if (number >= known) break;
                if (pairs[number][0] == first && pairs[number][1] == second) numbers[i] = number, tries = 0;
            }
            call->result += numbers[i] < 0;
        }
    }
    return DONE;
}

/* `slots` is a hash table of pairs' numbers, from 1. Another thread may be adding later pairs than these. One that
 * is not found has the number -1, and it gives how many. There may be no seconds, which are then 0. */
FUNCTION(find_pairs, "Ba Bb is qp2 in!") {
    CHECK(SIZE('n') && SIZE('p') && SIZE('s') > 1 && !(SIZE('s') & (SIZE('s') - 1)));
    const Size first_width = SIZE('a') / SIZE('n'), second_width = SIZE('b') / SIZE('n');
    if (second_width) return find_pairs_by(call, first_width, second_width);
    return first_width == 4 ? find_pairs_by(call, 4, 0) : find_pairs_by(call, first_width, 0);
}

/* Adds pairs to the first `count`. It stops if there is no room for one, and gives how many it has numbered. */
FUNCTION(number_pairs, "qn qn q1! is! qp2! in!") {
    const int64_t *firsts = ARRAY(0), *seconds = ARRAY(1);
    int32_t *restrict slots = ARRAY(3), *restrict numbers = ARRAY(5);
    int64_t(*restrict pairs)[2] = ARRAY(4);
    Size count = *(int64_t *)ARRAY(2), i = 0;
    const Size mask = SIZE('s') - 1, given = SIZE('n'), room = SIZE('p');
    CHECK(count >= 0 && count <= room && room < mask && mask <= INT32_MAX && !(mask & (mask + 1)));
    for (const int shift = __builtin_clzll(mask); i < given && count < room; i++) {
        const int64_t first = firsts[i], second = seconds[i];
        for (Size at = SLOT_OF(first, second), tries = 0;; at = (at + 1) & mask) {
            if (!slots[at]) pairs[count][0] = first, pairs[count][1] = second, slots[at] = ++count;
            const int32_t number = numbers[i] = slots[at] - 1;
            CHECK(IS_BELOW(number, count) && tries++ <= mask);
            if (pairs[number][0] == first && pairs[number][1] == second) break;
        }
    }
    *(int64_t *)ARRAY(2) = count;
    call->result = i;
    return DONE;
}

/* The records between two `edges` are one table's, in the order of their people. */
FUNCTION(tally_sets, "qn in Bn qe qp qf qh q2s8! qs6!") {
    const int64_t *ids = ARRAY(0), *edges = ARRAY(3), *people = ARRAY(4), *firsts = ARRAY(5), *holders = ARRAY(6);
    const int32_t *meanings = ARRAY(1);
    const uint8_t *faults = ARRAY(2);
    const Size sets = SIZE('s'), tables = SIZE('e') - 1;
    int64_t(*held)[8] = ARRAY(7), (*totals)[6] = ARRAY(8), next[8];
    CHECK(IS_BELOW(tables, 9) && rises_within(edges, tables + 1, SIZE('n')) && rises_within(firsts, SIZE('f'), SIZE('h')));
    for (Size i = 0; i < SIZE('h'); i++) CHECK(IS_BELOW(holders[i], sets));
    CHECK(all_below(meanings, SIZE('n'), SIZE('f') - 1));
    struct { int64_t records, undated, resultless, tables, touched; } *own = calloc(sets + 1, sizeof *own);
    if (!own) return NO_MEMORY;
    memcpy(next, edges, tables * sizeof *next);
    for (Size known = 0;;) {
        int64_t id = INT64_MAX, touched = 0, is_left = 0;
        for (Size table = 0; table < tables; table++)
            if (next[table] < edges[table + 1] && ids[next[table]] <= id) id = ids[next[table]], is_left = 1;
        if (!is_left) break;
        for (Size table = 0; table < tables; table++)
            for (int64_t at; (at = next[table]) < edges[table + 1] && ids[at] == id; next[table]++)
                for (int64_t each = firsts[meanings[at]]; each < firsts[meanings[at] + 1]; each++) {
                    const int64_t set = own[touched].touched = holders[each];
                    touched += !own[set].records++;
                    own[set].undated += faults[at] >> 1 & 1, own[set].resultless += faults[at] >> 2 & 1;
                    own[set].tables |= (1 | (faults[at] & 1) << 8) << table;
                }
        while (known < SIZE('p') && people[known] < id) known++;
        const int is_known = known < SIZE('p') && people[known] == id;
        while (touched--) {
            const int64_t set = own[touched].touched;
            for (int64_t bits = own[set].tables; bits; bits &= bits - 1)
                held[__builtin_ctzll(bits) / 8 * sets + set][__builtin_ctzll(bits) % 8]++;
            totals[set][0] += is_known, totals[set][1] += is_known & (own[set].tables > 255), totals[set][4] += !is_known;
            if (is_known && (own[set].undated | own[set].resultless)) {
                totals[set][2] += 1000 * own[set].undated / own[set].records;
                totals[set][3] += 1000 * own[set].resultless / own[set].records;
            }
            own[set].records = own[set].undated = own[set].resultless = own[set].tables = 0;
        }
    }
    free(own);
    return DONE;
}

/* Each witness has a ticket, a day 0, and a first and a last day. Dates and stages count from their `bases`. */
FUNCTION(count_witnessed, "in in in ?m q4w q2 q2d! qs! qn!") {
    enum { SPELL_DAYS = 91, LOTS = 1000003 };
    const int32_t *owners = ARRAY(0), *meanings = ARRAY(1), *days = ARRAY(2);
    const uint8_t *is_other = ARRAY(3);
    const Size witnesses = SIZE('w'), dates = SIZE('d'), stages = SIZE('s'), given = SIZE('n');
    const int64_t *tickets = ARRAY(4), *day0 = tickets + witnesses, *first_day = day0 + witnesses;
    const int64_t *last_day = first_day + witnesses, *bases = ARRAY(5);
    int64_t *by_date = ARRAY(6), *by_stage = ARRAY(7), *draws = ARRAY(8);
    CHECK(all_below(owners, given, witnesses) && all_below(meanings, given, SIZE('m')));
    for (Size i = 0; i < given; i++) CHECK(IS_BELOW(days[i] - bases[0], dates));
    for (Size i = 0; i < witnesses; i++)
        CHECK(first_day[i] > last_day[i] ||
              (first_day[i] - day0[i] >= bases[1] && last_day[i] - day0[i] - bases[1] < stages));
    const Size spells = stages / SPELL_DAYS + 2;
    int64_t *drawn = calloc(spells * sizeof *drawn + dates, 1); /* each spell's place among the draws, from 1 */
    if (!drawn) return NO_MEMORY;
    uint8_t *held = (uint8_t *)(drawn + spells);
    Size count = 0;
    for (Size start = 0, stop; start < given; start = stop) {
        const Size owner = owners[start], earlier = count;
        for (stop = start; stop < given && owners[stop] == owner; stop++)
            held[days[stop] - bases[0]] |= 1 | is_other[meanings[stop]] << 1;
        for (Size at = start; at < stop; at++) {
            const int64_t day = days[at], date = day - bases[0], stage = day - day0[owner], marks = held[date];
            held[date] = 0;
            by_date[date] += marks & 1;
            if (!marks | !stage | (day < first_day[owner]) | (day > last_day[owner])) continue;
            by_date[dates + date] += marks >> 1 & 1, by_stage[stage - bases[1]] += marks >> 1 & 1;
            const int64_t draw = (uint64_t)((day + 1000000) * 2654435761 + tickets[owner]) % LOTS << 32 | at;
            int64_t *spell = drawn + stage / SPELL_DAYS - bases[1] / SPELL_DAYS;
            if (*spell <= earlier) draws[count] = draw, *spell = ++count;
            draws[*spell - 1] = draw < draws[*spell - 1] ? draw : draws[*spell - 1];
        }
    }
    free(drawn);
    call->result = count;
    return DONE;
}

/* Days count from `base`. Each owner has a day 0 and a last day at risk. */
FUNCTION(count_at_risk, "in in in ?m ?d q1 qw qw qw! q2d!") {
    const int32_t *owners = ARRAY(0), *meanings = ARRAY(1), *days = ARRAY(2);
    const uint8_t *is_unmapped = ARRAY(3), *is_dated = ARRAY(4);
    const int64_t base = *(int64_t *)ARRAY(5), *day0 = ARRAY(6), *last_day = ARRAY(7);
    int64_t *restrict firsts = ARRAY(8), *restrict counts = ARRAY(9);
    const Size given = SIZE('n'), dates = SIZE('d');
    CHECK(all_below(owners, given, SIZE('w')) && all_below(meanings, given, SIZE('m')));
    for (Size at = 0; at < given;) {
        const Size owner = owners[at];
        int64_t first = firsts[owner];
        for (; at < given && owners[at] == owner; at++) {
            const int64_t day = days[at];
            CHECK(IS_BELOW(day - base, dates));
            if (!is_dated[day - base]) continue;
            first = day < first ? day : first;
            counts[(is_unmapped[meanings[at]] & 1) * dates + day - base] += (day > day0[owner]) & (day <= last_day[owner]);
        }
        firsts[owner] = first;
    }
    return DONE;
}

/* A meaning's place is -1 if it is no covariate, and -2 if it is unmapped too. */
FUNCTION(count_in_windows, "in in in im Bd qw q3w! in! In! ?h!") {
    const int32_t *owners = ARRAY(0), *meanings = ARRAY(1), *days = ARRAY(2), *places = ARRAY(3);
    const uint8_t *bits = ARRAY(4);
    const int64_t *origins = ARRAY(5);
    int64_t *counts = ARRAY(6);
    int32_t *restrict kept = ARRAY(7);
    uint32_t *restrict entries = ARRAY(8);
    uint8_t *restrict is_held = ARRAY(9);
    const Size given = SIZE('n'), span = SIZE('d');
    Size count = 0;
    CHECK(all_below(owners, given, SIZE('w')) && all_below(meanings, given, SIZE('m')));
    for (Size at = 0; at < given;) {
        const Size owner = owners[at], earlier = count;
        Size records = 0, unmapped = 0;
        for (const int64_t origin = origins[owner]; at < given && owners[at] == owner; at++) {
            CHECK(IS_BELOW(days[at] - origin, span));
            const int32_t place = places[meanings[at]], windows = bits[days[at] - origin];
            records += windows != 0, unmapped += (windows != 0) & (place == -2);
            if (windows && place >= 0) kept[count] = at, entries[count++] = (uint32_t)place << WINDOW_BITS | windows;
        }
        counts[owner] += records, counts[SIZE('w') + owner] += unmapped, counts[2 * SIZE('w') + owner] += count - earlier;
    }
    for (Size i = 0; i < count; i++) {
        const uint32_t place = entries[i] >> WINDOW_BITS;
        CHECK(place < SIZE('h'));
        if (!is_held[place]) is_held[place] = 1; /* other threads share it */
    }
    call->result = count;
    return DONE;
}
