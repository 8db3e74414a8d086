/* Runs the programs that tracing.py writes, a tile of rows at a time. Every value is a double. */

enum { FUSED_ROWS = 256, FUSED_VECTORS = FUSED_ROWS / DOUBLES };

/* A constant has one vector, which its `step` of 0 repeats. */
typedef struct {
    Doubles *at;
    Size step;
} Slot;

INLINE Doubles chosen(Longs first, Doubles a, Doubles b) { return (Doubles)((first & (Longs)a) | (~first & (Longs)b)); }
INLINE Doubles one_if(Longs holds) { return (Doubles)(holds & (Longs)(1.0 - (Doubles){0})); }

/* Four vectors are read before any is written, which lets their loads overlap. */
#define BY_VECTOR(op, value)                                                                                  \
    case op:                                                                                                  \
        for (Size i = 0; i < vectors; i += 4) {                                                               \
            Doubles found[4];                                                                                 \
            EACH(j, 4) {                                                                                      \
                const Doubles a = first.at[j * first.step], b = second.at[j * second.step], c = third.at[j * third.step]; \
                found[j] = (value), (void)b, (void)c;                                                         \
            }                                                                                                 \
            EACH(j, 4) ((Doubles *)to)[i + j] = found[j];                                                     \
            first.at += 4 * first.step, second.at += 4 * second.step, third.at += 4 * third.step;             \
        }                                                                                                     \
        break;

#define BY_ROW(op, statement)                                                                                 \
    case op:                                                                                                  \
        for (Size i = 0; i < count; i++) statement;                                                           \
        break;

/* The tile of an operand that is read a row at a time. `spare` is for a constant's. */
INLINE const double *spread(Slot slot, double *spare) {
    if (slot.step) return (const double *)slot.at;
    for (Size i = 0; i < FUSED_VECTORS; i++) ((Doubles *)spare)[i] = *slot.at;
    return spare;
}

KERNEL void load_line(const void *restrict line, char type, Size count, double *restrict to) {
    switch (type) {
        BY_ROW('d', to[i] = ((const double *)line)[i])
        BY_ROW('q', to[i] = (double)((const int64_t *)line)[i])
        BY_ROW('i', to[i] = ((const int32_t *)line)[i])
        BY_ROW('h', to[i] = ((const int16_t *)line)[i])
        BY_ROW('b', to[i] = ((const int8_t *)line)[i])
    default:
        for (Size i = 0; i < count; i++) to[i] = ((const uint8_t *)line)[i];
    }
}

/* NumPy's result for a number that does not fit is its platform's, so any will do. */
INLINE int32_t narrow(double x) { return (int32_t)within(x, INT32_MIN, INT32_MAX); }
INLINE uint64_t wide(double x) { return whole_number(within(x, -0x1p62, 0x1p62)); }

KERNEL void store_line(const double *restrict x, char type, Size count, void *restrict line) {
    switch (type) {
        BY_ROW('d', ((double *)line)[i] = x[i])
        BY_ROW('q', ((uint64_t *)line)[i] = wide(x[i]))
        BY_ROW('i', ((int32_t *)line)[i] = narrow(x[i]))
        BY_ROW('h', ((int16_t *)line)[i] = (int16_t)narrow(x[i]))
    default:
        for (Size i = 0; i < count; i++) ((uint8_t *)line)[i] = (uint8_t)narrow(x[i]);
    }
}

KERNEL int places_of(const double *restrict x, Size count, Size limit, int32_t *restrict places) {
    uint32_t highest = 0;
    for (Size i = 0; i < count; i++) places[i] = narrow(x[i]), highest = (uint32_t)places[i] > highest ? (uint32_t)places[i] : highest;
    return highest < limit;
}

/* An operation that takes its operands a row at a time. A value never shares its slot with an operand. */
KERNEL Status step_by_row(const Step *step, const Slot *slots, const Lines *array, Size row, Size count, double *restrict to) {
    _Alignas(64) double spare[2][FUSED_ROWS];
    int32_t places[FUSED_ROWS];
    char *line = array->at + step->line * array->stride;
    if (step->op == LOAD) {
        for (Size at = 0; at < count * array->size; at += 64) __builtin_prefetch(line + (row + count) * array->size + at, 0, 2);
        if ((char *)to != line + row * array->size) load_line(line + row * array->size, array->type, count, to);
        return DONE;
    }
    const double *restrict x = spread(slots[step->operands[0]], spare[0]), *table = (const double *)line;
    uint64_t sum = 0;
    switch (step->op) {
    case STORE:
        if ((const char *)x != line + row * array->size) store_line(x, array->type, count, line + row * array->size);
        break;
    case SUM:
        for (Size i = 0; i < count; i++) sum += wide(x[i]);
        *(uint64_t *)line += sum;
        break;
    case BINCOUNT: {
        const double *weights = spread(slots[step->operands[1]], spare[1]);
        if (!places_of(x, count, array->lines, places)) return OUT_OF_RANGE;
        for (Size i = 0; i < count; i++) ((double *)array->at)[places[i]] += weights[i];
        break;
    }
    case LOOK_UP:
        if (!places_of(x, count, array->lines - step->line, places)) return OUT_OF_RANGE;
        for (Size i = 0; i < count; i++) to[i] = table[places[i]];
        break;
    case EXP: exponential(table + 3, (Size)*table - 2, table + 1, x, count, to); break;
    case LOG: logarithm(table + 3, (Size)*table - 2, table + 1, x, count, to); break;
        BY_ROW(SQRT, to[i] = sqrt(x[i]))
        BY_ROW(RINT, to[i] = rint(x[i]))
        BY_ROW(TRUNC, to[i] = trunc(x[i]))
        BY_ROW(CEIL, to[i] = ceil(x[i]))
    }
    return DONE;
}

KERNEL Status evaluate(const Step *steps, Size length, Size constants, Size room, const Lines *arrays, Size rows) {
    Slot *slots = scratch(room * sizeof *slots);
    Doubles *tiles = zeros(((room - constants) * FUSED_VECTORS + constants) * sizeof *tiles);
    Status status = slots && tiles ? DONE : NO_MEMORY;
    for (Size s = 0; status == DONE && s < room; s++) {
        slots[s] = s < constants ? (Slot){tiles + (room - constants) * FUSED_VECTORS + s, 0} : (Slot){tiles + (s - constants) * FUSED_VECTORS, 1};
        if (s < constants) *slots[s].at = ((const double *)arrays[steps[s].array].at)[steps[s].line] - (Doubles){0};
    }
    for (Size row = 0; status == DONE && row < rows; row += FUSED_ROWS) {
        const Size count = least(FUSED_ROWS, rows - row), vectors = round_up(count, DOUBLES) / DOUBLES;
        for (const Step *step = steps + constants; status == DONE && step < steps + length; step++) {
            Slot first = slots[step->operands[0]], second = slots[step->operands[1]], third = slots[step->operands[2]];
            /* A whole tile of doubles is read where it lies, and is written straight to the array that it is for. */
            const Step *moving = step->op != LOAD && step + 1 < steps + length && step[1].op == STORE && step[1].operands[0] == step->to ? step + 1 : step;
            const Lines *array = arrays + moving->array;
            const int is_direct = (moving->op == LOAD || moving > step) && array->type == 'd' && count == FUSED_ROWS;
            double *to = is_direct ? (double *)(array->at + moving->line * array->stride) + row : (double *)(tiles + (step->to - constants) * FUSED_VECTORS);
            slots[step->to].at = (Doubles *)to;
            switch (step->op) {
                BY_VECTOR(ABSOLUTE, (Doubles)((Longs)a & INT64_MAX))
                BY_VECTOR(ADD, a + b)
                BY_VECTOR(SUBTRACT, a - b)
                BY_VECTOR(MULTIPLY, a * b)
                BY_VECTOR(DIVIDE, a / b)
                BY_VECTOR(MINIMUM, chosen(a != a, a, chosen(a < b, a, b)))
                BY_VECTOR(MAXIMUM, chosen(a != a, a, chosen(a > b, a, b)))
                BY_VECTOR(LESS, one_if(a < b))
                BY_VECTOR(LESS_EQUAL, one_if(a <= b))
                BY_VECTOR(EQUAL, one_if(a == b))
                BY_VECTOR(WHERE, chosen(a != 0, b, c))
            default: status = step_by_row(step, slots, arrays + step->array, row, count, to);
            }
        }
    }
    free(slots), free(tiles);
    return status;
}
