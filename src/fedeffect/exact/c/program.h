/* The twin of program.py: every step runs over one tile of rows, so that the registers stay in cache. */

/* A slice is that tile. journal/merged-models.md compares its sizes. */
enum { SLICE_VECTORS = 64, SLICE = SLICE_VECTORS * DOUBLES };
enum { SLICES_PER_FLUSH = 2048 / SLICE }; /* 2048 terms under 2**51 fit in 63 bits */
enum { SLICES_PER_GRAM = GRAM_ROWS / SLICE, MOST_TOGETHER = 10 };

/* A double of this size has steps of 2**-26. So adding it rounds to those, and leaves their count in the low bits. */
#define ROUNDER 0x1.8p26

VECTOR(uint64_t, Raw);
typedef double Two __attribute__((vector_size(16), may_alias));

/* A constant is one vector, with a stride of 0. */
typedef struct {
    const Doubles *at;
    Size stride;
} Operand;

typedef struct {
    int32_t op, place;
    Doubles *target;
    Operand a, b, c;
    double run;   /* the total so far of a run of rows that crosses tiles */
    int together; /* how many SUM_WHOLE steps from here on have the same b */
} Step;

/* What the steps add to. `beyond` gathers the bits that only too large a term would set. */
typedef struct {
    Raw *sums, beyond;
    Stretch *staged;
} Totals;

INLINE Doubles blend(Longs mask, Doubles set, Doubles clear) { return (Doubles)((mask & (Longs)set) | (~mask & (Longs)clear)); }
INLINE double entry_of(Operand operand, Size row) { return ((const double *)operand.at)[row * operand.stride]; }
INLINE Raw raw(Doubles x) { return (Raw)x; }

#define WITH_STRIDES(down_a, down_b, down_c, statement)                                                       \
    _Pragma("GCC unroll 8") for (int j = 0; j < SLICE_VECTORS; j++) {                                         \
        const Doubles a __attribute__((unused)) = down_a ? first.at[j] : fixed_a;                             \
        const Doubles b __attribute__((unused)) = down_b ? second.at[j] : fixed_b;                            \
        const Doubles c __attribute__((unused)) = down_c ? third.at[j] : fixed_c;                             \
        statement;                                                                                            \
    }

/* A loop for each choice of which operands are constants, so that those stay in registers. */
#define WITH_FIRST_TWO(down_c, statement)                                                                     \
    if (first.stride && second.stride) WITH_STRIDES(1, 1, down_c, statement)                                  \
    else if (first.stride) WITH_STRIDES(1, 0, down_c, statement)                                              \
    else if (second.stride) WITH_STRIDES(0, 1, down_c, statement)                                             \
    else WITH_STRIDES(0, 0, down_c, statement)

#define EVERY_VECTOR(statement)                                                                               \
    {                                                                                                         \
        const Doubles fixed_a = *first.at, fixed_b = *second.at, fixed_c = *third.at;                         \
        if (third.stride) WITH_FIRST_TWO(1, statement) else WITH_FIRST_TWO(0, statement)                      \
    }

/* Written into the low bits of WHOLE, an unsigned integer becomes a double with no conversion instruction. */
#define LOAD_WHOLE(source, offset, unpacked)                                                                  \
    if (count == SLICE) {                                                                                     \
        _Pragma("GCC unroll 8") for (int j = 0; j < SLICE_VECTORS; j++)                                       \
            target[j] = (Doubles)(unpacked((source) + at + j * DOUBLES) ^ (WHOLE_BITS + (offset))) - (WHOLE + (offset)); \
        break;                                                                                                \
    }                                                                                                         \
    LOAD(source)

#define LOAD(source)                                                                                          \
    for (Size i = 0; i < count; i++) values[i] = (source)[at + i];                                            \
    for (Size i = count; i < SLICE; i++) values[i] = 0;                                                        \
    break

/* Returns the lanes' sums, and gathers in `beyond` any bits by which a term's exponent is not the rounder's. */
INLINE Raw sum_tile(Operand first, Operand second, Size count, Raw *beyond) {
    const Doubles rounder = ROUNDER - (Doubles){0};
    Raw sum = {0}, seen = {0};
    if (count == SLICE) {
        const Operand third = {first.at, 0};
        EVERY_VECTOR(const Raw raised = raw(a * b + rounder); sum += raised; seen |= raised ^ raw(rounder));
        sum -= raw(rounder) * SLICE_VECTORS;
    } else
        for (Size i = 0; i < count; i++) {
            const Raw raised = raw(entry_of(first, i) * entry_of(second, i) + rounder);
            sum[0] += raised[0] - raw(rounder)[0], seen |= raised ^ raw(rounder);
        }
    *beyond |= seen;
    return sum;
}

/* Whole numbers times a rounded b are exact, and so are their sums as doubles while those stay under 2**25. That
 * takes two operations for each product. Returns 0, having added nothing, if b is too large for it. */
INLINE int sum_as_doubles(const Step *step, const int width, Raw *sums) {
    const Doubles rounder = ROUNDER - (Doubles){0};
    Doubles lanes[MOST_TOGETHER] = {0}, size = {0};
    const Doubles *wholes[MOST_TOGETHER];
    EACH(k, width) wholes[k] = step[least(k, step->together - 1)].a.at;
    double largest = 0;
    for (int j = 0; j < SLICE_VECTORS; j++) {
        const Doubles b = step->b.at[j] + rounder - rounder;
        size += (Doubles)((Longs)b & INT64_MAX);
        EACH(k, width) lanes[k] += wholes[k][j] * b;
    }
    for (int k = 0; k < step->together; k++) largest = entry_of(step[k].c, 0) > largest ? entry_of(step[k].c, 0) : largest;
    const Longs small = size * largest < 0x1p24;
    int64_t sound = -1;
    EACH(i, DOUBLES) sound &= small[i];
    EACH(k, width) if (sound && k < step->together) sums[step[k].place] += raw(lanes[k] + rounder) - raw(rounder);
    return sound != 0;
}

KERNEL void sum_together(const Step *step, Size count, Totals *totals) {
    if (count == SLICE && (2 * step->together > MOST_TOGETHER ? sum_as_doubles(step, MOST_TOGETHER, totals->sums)
                                                              : sum_as_doubles(step, MOST_TOGETHER / 2, totals->sums)))
        return;
    Doubles rounded[SLICE_VECTORS];
    for (int j = 0; j < SLICE_VECTORS; j++) rounded[j] = step->b.at[j] + ROUNDER - ROUNDER;
    for (const Step *each = step; each < step + step->together; each++)
        totals->sums[each->place] += sum_tile(each->a, (Operand){rounded, 1}, count, &totals->beyond);
}

/* Four vectors become one of shorts. That mixes the rows, but alike for every column. */
KERNEL void stage_shorts(Operand a, Size count, Shorts *staged, Raw *beyond) {
    const Doubles raiser = WHOLE + GRAM_LIMIT - (Doubles){0};
    Doubles padded[SLICE_VECTORS];
    if (count < SLICE) {
        for (Size i = 0; i < SLICE; i++) padded[i / DOUBLES][i % DOUBLES] = i < count ? entry_of(a, i) : 0;
        a = (Operand){padded, 1};
    }
    Raw seen = {0};
    _Pragma("GCC unroll 1") for (int j = 0; j < SLICE_VECTORS / 4; j++) {
        Raw four = {0};
        EACH(k, 4) {
            const Raw raised = raw(a.at[(4 * j + k) * a.stride] + raiser) ^ WHOLE_BITS;
            seen |= raised, four |= raised << 16 * k;
        }
        staged[j] = (Shorts)((Halves)four - GRAM_LIMIT);
    }
    *beyond |= (Raw)(seen >= 2 * GRAM_LIMIT);
}

INLINE void run_step(const Program *program, Step *step, Size row, Size count, Totals *totals) {
    const Operand first = step->a, second = step->b, third = step->c;
    const Doubles zero = {0}, one = zero + 1;
    const Size at = step->place * program->rows + row;
    Doubles *target = step->target;
    double *values = (double *)target;
    _Alignas(64) uint64_t low[SLICE];
    switch (step->op) {
    case LOAD_NUMBER: LOAD(program->numbers);
    case LOAD_SHORT: LOAD_WHOLE(program->shorts, 0x8000, long_halves);
    case LOAD_BYTE: LOAD_WHOLE(program->bytes, 0, long_bytes);
    case ADD: EVERY_VECTOR(target[j] = a + b) break;
    case SUBTRACT: EVERY_VECTOR(target[j] = a - b) break;
    case MULTIPLY: EVERY_VECTOR(target[j] = a * b) break;
    case DIVIDE: EVERY_VECTOR(target[j] = a / b) break;
    case MULTIPLY_ADD: EVERY_VECTOR(target[j] = a * b + c) break;
    case LESSER: EVERY_VECTOR(target[j] = blend(a < b, a, b)) break;
    case GREATER: EVERY_VECTOR(target[j] = blend(a > b, a, b)) break;
    case LESS: EVERY_VECTOR(target[j] = blend(a < b, one, zero)) break;
    case EQUAL: EVERY_VECTOR(target[j] = blend(a == b, one, zero)) break;
    case SELECT: EVERY_VECTOR(target[j] = blend(a != 0, b, c)) break;
    case POWER: EVERY_VECTOR(target[j] = (Doubles)((raw(a + WHOLE) + 1023) << 52)) break;
    case EXPONENT: EVERY_VECTOR(target[j] = (Doubles)((raw(a) >> 52 & 2047) + raw(zero + WHOLE)) - (WHOLE + 1023)) break;
    case ROOT:
        for (Size i = 0; i < SLICE; i++) values[i] = sqrt(entry_of(first, i));
        break;
    case LOOK_UP: {
        const uint64_t mask = (uint64_t)entry_of(second, 0) - 1;
        const double *table = program->tables + step->place;
        for (int j = 0; j < SLICE_VECTORS; j++) ((Raw *)low)[j] = raw(first.at[j * first.stride] + WHOLE) & mask;
        __asm__("" : : "r"(low) : "memory"); /* or the compiler would pick the places out of vectors */
        _Pragma("GCC unroll 4") for (Size i = 0; i < SLICE / 2; i++) ((Two *)values)[i] = (Two){table[low[2 * i]], table[low[2 * i + 1]]};
        break;
    }
    case RUN_TOTAL: {
        double run = step->run;
        for (Size i = 0; i < count; i++) {
            const double kept[2] = {0, run + entry_of(first, i)};
            const int ends = entry_of(second, i) != 0;
            values[i] = kept[ends], run = kept[!ends];
        }
        step->run = run;
        break;
    }
    case SUM: totals->sums[step->place] += sum_tile(first, second, count, &totals->beyond); break;
    case SUM_WHOLE: sum_together(step, count, totals); break;
    case CROSS:
        stage_shorts(first, count, totals->staged[step->place].part + row % GRAM_ROWS / (WIDTH / 2), &totals->beyond);
        break;
    case KEEP:
        if (first.stride) memcpy(program->kept + at, first.at, count * sizeof(double));
        else for (Size i = 0; i < count; i++) program->kept[at + i] = entry_of(first, 0);
        break;
    case KEEP_SHORT: {
        int16_t *restrict kept = program->kept_shorts + at;
        for (int j = 0; j < SLICE_VECTORS; j++) ((Raw *)low)[j] = raw(first.at[j * first.stride] + WHOLE);
        for (Size i = 0; i < count; i++) kept[i] = (int16_t)low[i];
    }
    }
}

INLINE void flush_sums(Raw *lanes, Size count, int64_t *halves) {
    for (Size s = 0; s < count; s++) {
        uint64_t sum = 0;
        EACH(i, DOUBLES) sum += lanes[s][i];
        halves[s] += (int64_t)sum >> 32, halves[count + s] += (int64_t)(sum & UINT32_MAX);
        lanes[s] = (Raw){0};
    }
}

INLINE Operand operand_of(int32_t index, const Doubles *registers, const Doubles *constants) {
    return index < 0 ? (Operand){constants + (-1 - index), 0} : (Operand){registers + index * SLICE_VECTORS, 1};
}

/* `too_large` is set if some term was, and the sums then mean nothing. */
KERNEL Status run_program(const Program *program, Size *too_large) {
    Doubles *registers = zeros(program->registers * SLICE * sizeof(double));
    Doubles *constants = scratch(program->constant_count * sizeof *constants);
    Totals totals = {zeros(program->sums * sizeof(Raw)), {0}, zeros(round_up(program->crossed, 4) * sizeof(Stretch))};
    Step *steps = scratch(program->length * sizeof *steps);
    const Status status = registers && constants && totals.sums && totals.staged && steps ? DONE : NO_MEMORY;
    for (Size k = 0; status == DONE && k < program->constant_count; k++) constants[k] = program->constants[k] - (Doubles){0};
    for (Size s = 0; status == DONE && s < program->length; s++) {
        const int32_t *given = program->steps[s];
        steps[s] = (Step){given[0], given[5], registers + given[1] * SLICE_VECTORS, operand_of(given[2], registers, constants),
                          operand_of(given[3], registers, constants), operand_of(given[4], registers, constants), 0, 1};
    }
    for (Size s = 0; status == DONE && s < program->length; s += steps[s].together)
        for (Step *step = steps + s, *next = step + 1; next < steps + program->length && step->together < MOST_TOGETHER &&
                                                       step->op == SUM_WHOLE && next->op == SUM_WHOLE && next->b.at == step->b.at;
             next++)
            step->together++;
    for (Size row = 0; status == DONE && row < program->rows; row += SLICE) {
        const Size count = least(SLICE, program->rows - row);
        const Size done = row / SLICE + 1, is_last = row + count == program->rows;
        for (Step *step = steps; step < steps + program->length; step += step->together) run_step(program, step, row, count, &totals);
        if (done % SLICES_PER_FLUSH == 0 || is_last) flush_sums(totals.sums, program->sums, program->halves);
        if (done % SLICES_PER_GRAM == 0 || is_last)
            add_gram(totals.staged, program->crossed, (row % GRAM_ROWS + SLICE) / (WIDTH / 2), program->gram);
    }
    mirror_lower(program->gram, program->crossed);
    EACH(i, DOUBLES) *too_large |= totals.beyond[i] >> 52 != 0;
    free(registers), free(constants), free(totals.sums), free(totals.staged), free(steps);
    return status;
}
