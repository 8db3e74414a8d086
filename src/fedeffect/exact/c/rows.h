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

enum { DECODED_AT_ONCE = 4096 }; /* rows, so that their indices stay in the first-level cache */

#if WIDTH == 64
/* Where each 32 rows lie within 64 bytes, they are picked, and looked up in 64 entries at a time, by permutations. */
INLINE Size decode_bytes(const uint8_t *from, const int16_t *table, const int32_t *rows, const int16_t *offsets,
                         Size count, int16_t *to) {
    __m512i pages[8];
    EACH(p, 8) pages[p] = _mm512_loadu_si512(table + 32 * p);
    for (Size i = 0; i < count; i += 32) {
        const __m512i low = _mm512_cvtepu8_epi16(_mm256_loadu_si256((void *)(from + rows[i])));
        const __m512i high = _mm512_cvtepu8_epi16(_mm256_loadu_si256((void *)(from + rows[i] + 32)));
        const __m512i places = _mm512_permutex2var_epi16(low, _mm512_loadu_si512(offsets + i), high);
        __m512i found[4];
        EACH(p, 4) found[p] = _mm512_permutex2var_epi16(pages[2 * p], places, pages[2 * p + 1]);
        const __mmask32 odd = _mm512_test_epi16_mask(places, _mm512_set1_epi16(64));
        const __mmask32 upper = _mm512_test_epi16_mask(places, _mm512_set1_epi16(128));
        _mm512_storeu_si512(to + i, _mm512_mask_blend_epi16(upper, _mm512_mask_blend_epi16(odd, found[0], found[1]),
                                                            _mm512_mask_blend_epi16(odd, found[2], found[3])));
    }
    return count;
}

/* How many leading rows `decode_bytes` may take, without reading past row `last`. */
INLINE Size close_rows(const int32_t *rows, Size count, int32_t last, int16_t *offsets) {
    Size done = 0;
    for (; done + 32 <= count && rows[done] <= last - 63; done += 32) {
        uint32_t spread = 0;
        for (int i = 0; i < 32; i++) {
            const uint32_t offset = (uint32_t)(rows[done + i] - rows[done]);
            offsets[done + i] = (int16_t)offset, spread |= offset;
        }
        if (spread >= 64) break;
    }
    return done;
}
#else
#define decode_bytes(...) 0
#define close_rows(...) 0
#endif

/* A plan has where a column's places start, their width, where its table starts, its length, and where its codes go.
 * `last` is the highest of the rows. */
KERNEL void decode(const uint8_t *places, const int16_t *tables, const int64_t (*plans)[5], Size columns,
                   const int32_t *every, Size total, int32_t last, int16_t *codes) {
    for (Size start = 0; start < total; start += DECODED_AT_ONCE) {
        const int32_t *restrict rows = every + start;
        int16_t offsets[DECODED_AT_ONCE] __attribute__((unused));
        const Size count = least(DECODED_AT_ONCE, total - start);
        const Size close __attribute__((unused)) = close_rows(rows, count, last, offsets);
        for (Size c = 0; c < columns; c++) {
            const uint8_t *restrict from = places + plans[c][0];
            const int16_t *restrict table = tables + plans[c][2];
            const uint16_t mask = (uint16_t)(plans[c][3] - 1);
            int16_t *restrict to = codes + plans[c][4] + start;
            if (plans[c][1] == 1) {
                const Size done = decode_bytes(from, table, rows, offsets, close, to);
                _Pragma("GCC unroll 8") for (Size i = done; i < count; i++) to[i] = table[from[rows[i]]];
                continue;
            }
            _Pragma("GCC unroll 8") for (Size i = 0; i < count; i++) {
                uint16_t place;
                memcpy(&place, from + 2 * (Size)rows[i], 2);
                to[i] = table[place & mask];
            }
        }
    }
}

/* A plan has the bit at which a column starts, and where its codes go. */
KERNEL void spread_bits(const uint8_t *bits, const int64_t (*plans)[2], Size columns, Size count, int16_t *codes) {
    enum { STEP = WIDTH / 2 };
    Halves place, upper;
    for (int i = 0; i < STEP; i++) place[i] = (uint16_t)(1 << i % 16), upper[i] = i < 16 ? 0 : 0xFFFF;
    for (Size c = 0; c < columns; c++) {
        int16_t *to = codes + plans[c][1];
        Size i = 0, at = plans[c][0];
        for (; i + 64 <= count; i += STEP, at += STEP) {
            uint64_t word;
            memcpy(&word, bits + (at >> 3), 8);
            word >>= at & 7;
            const Halves both = ((uint16_t)word & ~upper) | ((uint16_t)(word >> 16) & upper);
            *(Shorts *)(to + i) = -((both & place) != 0);
        }
        for (; i < count; i++, at++) to[i] = bits[at >> 3] >> (at & 7) & 1;
    }
}

enum { WORDS_AT_ONCE = 256 };

/* A word's chosen bits are pushed together in six steps, in which some move down by 1, 2, 4 and so on. Which ones
 * move depends only on the choice, so all columns share that plan. `taken` starts as zeros, with a word to spare. */
KERNEL void take_bits(const uint64_t *bits, Size columns, Size words, const uint64_t *chosen, uint64_t *taken, Size room) {
    Size before = 0;
    for (Size start = 0; start < words; start += WORDS_AT_ONCE) {
        const Size count = least(WORDS_AT_ONCE, words - start);
        uint64_t moving[6][WORDS_AT_ONCE], pushed[WORDS_AT_ONCE];
        Size at[WORDS_AT_ONCE];
        for (Size w = 0; w < count; w++) {
            uint64_t left = chosen[start + w], gaps = ~left << 1;
            EACH(step, 6) {
                uint64_t odd = gaps;
                EACH(k, 6) odd ^= odd << (1 << k);
                moving[step][w] = odd & left;
                left = (left ^ moving[step][w]) | moving[step][w] >> (1 << step);
                gaps &= ~odd;
            }
        }
        for (Size w = 0; w < count; w++) at[w] = before, before += __builtin_popcountll(chosen[start + w]);
        for (Size c = 0; c < columns; c++) {
            for (Size w = 0; w < count; w++) {
                uint64_t word = bits[c * words + start + w] & chosen[start + w];
                EACH(step, 6) word = (word & ~moving[step][w]) | (word & moving[step][w]) >> (1 << step);
                pushed[w] = word;
            }
            uint64_t *to = taken + c * room;
            for (Size w = 0; w < count; w++) {
                to[at[w] >> 6] |= pushed[w] << (at[w] & 63);
                to[(at[w] >> 6) + 1] = pushed[w] >> 1 >> (63 - (at[w] & 63));
            }
        }
    }
}

/* Open addressing, in `slots` that hold a place or 0xFFFF. Returns how many values are known, or -1 if too many. */
KERNEL Size number_values(const uint64_t *values, Size count, uint64_t *known, Size knowns, Size room,
                          int64_t *restrict counts, uint16_t *restrict places, uint16_t *restrict slots) {
#define SLOT(value) (uint16_t)((value) * 0x9E3779B97F4A7C15u >> 48)
    memset(slots, 0xFF, 2 << 16);
    for (Size place = 0; place < knowns; place++) {
        uint16_t slot = SLOT(known[place]);
        while (slots[slot] != 0xFFFF) slot++;
        slots[slot] = (uint16_t)place;
    }
    for (Size i = 0; i < count; i++) {
        uint16_t slot = SLOT(values[i]);
        while (slots[slot] != 0xFFFF && known[slots[slot]] != values[i]) slot++;
        if (slots[slot] == 0xFFFF) {
            if (knowns == room) return -1;
            known[knowns] = values[i], slots[slot] = (uint16_t)knowns++;
        }
        counts[places[i] = slots[slot]]++;
    }
    return knowns;
#undef SLOT
}

/* Adds two vectors of bits to `low`, and returns the carries. */
INLINE Longs carry_save(Longs *low, Longs a, Longs b) {
    const Longs odd = *low ^ a, carries = (*low & a) | (odd & b);
    *low = odd ^ b;
    return carries;
}

/* The set bits in each 16-bit lane. */
INLINE Halves lane_bits(Longs bits) {
    Halves v = (Halves)bits;
    v -= v >> 1 & 0x5555;
    v = (v & 0x3333) + (v >> 2 & 0x3333);
    v = (v + (v >> 4)) & 0x0F0F;
    return (v + (v >> 8)) & 0xFF;
}

#if WIDTH == 64
/* Four masks by four, with an instruction that the earliest processors of this path lack. Each four are interleaved
 * first, so that they share no cache set. Returns the words done. */
static __attribute__((target("avx512f,avx512vpopcntdq"))) Size popcount_pairs(const uint64_t *bits, Size masks,
                                                                              Size words, int64_t *counts) {
    enum { AT_ONCE = 256, VECTORS = AT_ONCE / 8 };
    __m512i *tile = aligned_alloc(64, 64 * VECTORS * (masks + 4));
    const Size whole = tile ? words - words % AT_ONCE : 0;
    for (Size start = 0; start < whole; start += AT_ONCE) {
        for (Size i = 0; i < (masks + 3) / 4 * 4; i++)
            for (Size w = 0; w < VECTORS; w++)
                tile[(i / 4 * VECTORS + w) * 4 + i % 4] =
                    i < masks ? _mm512_loadu_si512(bits + i * words + start + 8 * w) : _mm512_setzero_si512();
        for (Size i = 0; i < masks; i += 4)
            for (Size j = 0; j <= i; j += 4) {
                const __m512i *a = tile + i * VECTORS, *b = tile + j * VECTORS;
                __m512i sums[4][4] = {0};
                for (Size w = 0; w < 4 * VECTORS; w += 4)
                    EACH(x, 4) EACH(y, 4) sums[x][y] += _mm512_popcnt_epi64(a[w + x] & b[w + y]);
                EACH(x, 4) { /* a sum fits 16 bits, so four are added across the lanes at once */
                    const __m512i *s = sums[x];
                    const uint64_t four = _mm512_reduce_add_epi64(s[0] | s[1] << 16 | s[2] << 32 | s[3] << 48);
                    EACH(y, 4) if (i + x < masks && j + y <= i + x) counts[(i + x) * masks + j + y] += four >> 16 * y & 0xFFFF;
                }
            }
    }
    free(tile);
    return whole;
}
#define POPCOUNT_PAIRS(...) (__builtin_cpu_supports("avx512vpopcntdq") ? popcount_pairs(__VA_ARGS__) : 0)
#else
#define POPCOUNT_PAIRS(...) 0
#endif

/* Adds to the lower triangle of `counts`. Only one vector in eight is counted, after Harley and Seal. */
KERNEL void pair_counts(const uint64_t *bits, Size masks, Size words, int64_t *counts) {
    enum { RUN = 8 * DOUBLES, AT_ONCE = 512 }; /* words, so that a mask stays in cache and no lane overflows */
    for (Size start = POPCOUNT_PAIRS(bits, masks, words, counts); start < words; start += AT_ONCE) {
        const Size end = least(start + AT_ONCE, words);
        for (Size i = 0; i < masks; i++)
            for (Size j = 0; j <= i; j++) {
                const uint64_t *a = bits + i * words, *b = bits + j * words;
                Longs ones = {0}, twos = {0}, fours = {0};
                Halves eights = {0};
                Size w = start;
                for (; w + RUN <= end; w += RUN) {
                    Longs both[8], pairs[4];
                    EACH(k, 8) both[k] = ((const Longs *)(a + w))[k] & ((const Longs *)(b + w))[k];
                    EACH(k, 4) pairs[k] = carry_save(&ones, both[2 * k], both[2 * k + 1]);
                    const Longs first = carry_save(&twos, pairs[0], pairs[1]);
                    eights += lane_bits(carry_save(&fours, first, carry_save(&twos, pairs[2], pairs[3])));
                }
                const Halves lanes = 8 * eights + 4 * lane_bits(fours) + 2 * lane_bits(twos) + lane_bits(ones);
                uint32_t count = 0;
                for (int k = 0; k < WIDTH / 2; k++) count += lanes[k];
                for (; w < end; w++) count += __builtin_popcountll(a[w] & b[w]);
                counts[i * masks + j] += count;
            }
    }
}

/* The twin of the function in random.py. */
KERNEL void drawn_below(const uint64_t *places, Size count, uint64_t salt, uint64_t bar, uint8_t *restrict below) {
    for (Size i = 0; i < count; i++) {
        uint64_t mixed = places[i] * 0x9E3779B97F4A7C15 + salt;
        mixed = (mixed ^ mixed >> 30) * 0xBF58476D1CE4E5B9;
        mixed = (mixed ^ mixed >> 27) * 0x94D049BB133111EB;
        below[i] = (mixed ^ mixed >> 31) < bar;
    }
}
