/* The twin of program.py: every step runs over one tile of rows, so that the registers stay in cache. */

enum { SLICE = 512, SLICE_VECTORS = SLICE / DOUBLES, SLICES_PER_FLUSH = 4 }; /* 2048 terms under 2**51 fit in 63 bits */

/* A double of this size has steps of 2**-26. So adding it rounds to those, and leaves their count in the low bits. */
#define ROUNDER 0x1.8p26

VECTOR(uint64_t, Raw);

/* A constant is one vector, with a stride of 0. */
typedef struct {
    const Doubles *at;
    Size stride;
} Operand;

typedef struct {
    int32_t op, place;
    Doubles *target;
    Operand a, b, c;
    double run; /* so far, of a run that crosses tiles */
} Step;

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

INLINE void run_step(const Program *program, Step *step, Size row, Size count, Raw *sums, Raw *beyond) {
    const Operand first = step->a, second = step->b, third = step->c;
    const Doubles zero = {0}, one = zero + 1;
    const Size at = step->place * program->rows + row;
    Doubles *target = step->target;
    double *values = (double *)target;
    _Alignas(64) uint64_t low[SLICE];
    switch (step->op) {
    case LOAD_NUMBER: LOAD(program->numbers);
    case LOAD_SHORT: LOAD(program->shorts);
    case LOAD_BYTE: LOAD(program->bytes);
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
        _Pragma("GCC unroll 8") for (Size i = 0; i < SLICE; i++) values[i] = table[low[i]];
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
    case SUM: sums[step->place] += sum_tile(first, second, count, beyond); break;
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
    Raw *sums = zeros(program->sums * sizeof *sums), beyond = {0};
    Step *steps = scratch(program->length * sizeof *steps);
    const Status status = registers && constants && sums && steps ? DONE : NO_MEMORY;
    for (Size k = 0; status == DONE && k < program->constant_count; k++) constants[k] = program->constants[k] - (Doubles){0};
    for (Size s = 0; status == DONE && s < program->length; s++) {
        const int32_t *given = program->steps[s];
        steps[s] = (Step){given[0], given[5], registers + given[1] * SLICE_VECTORS, operand_of(given[2], registers, constants),
                          operand_of(given[3], registers, constants), operand_of(given[4], registers, constants), 0};
    }
    for (Size row = 0; status == DONE && row < program->rows; row += SLICE) {
        const Size count = least(SLICE, program->rows - row);
        for (Step *step = steps; step < steps + program->length; step++) run_step(program, step, row, count, sums, &beyond);
        if ((row / SLICE + 1) % SLICES_PER_FLUSH == 0 || row + count == program->rows)
            flush_sums(sums, program->sums, program->halves);
    }
    EACH(i, DOUBLES) *too_large |= beyond[i] >> 52 != 0;
    free(registers), free(constants), free(sums), free(steps);
    return status;
}
