/* Twins of maths.py, and of the broken lines that turn values into codes. */

/* One level of the pairwise sum: `count` terms, each `inner` numbers long, become count / 2. */
INLINE void halve(const double *terms, Size count, Size inner, double *paired) {
    const Size half = count / 2 * inner;
    for (Size i = 0; i < half; i++) paired[i] = terms[i] + terms[half + i];
    for (Size i = 0; i < count % 2 * inner; i++) paired[half - inner + i] += terms[2 * half + i];
}

/* Sums along the middle axis of (outer, count, inner). With `factors`, inner is 1 and they multiply the terms. */
KERNEL Status total(const double *x, const double *factors, Size outer, Size count, Size inner, double *sums) {
    double *work = scratch((factors ? count : count / 2) * inner * sizeof *work);
    if (!work) return NO_MEMORY;
    for (Size at = 0; at < outer; at++, x += count * inner, sums += inner) {
        const double *terms = factors ? work : x;
        for (Size i = 0; factors && i < count; i++) work[i] = x[i] * factors[i];
        for (Size left = count; left > 1; left /= 2, terms = work) halve(terms, left, inner, work);
        for (Size i = 0; i < inner; i++) sums[i] = count ? terms[i] + 0.0 : 0.0;
    }
    free(work);
    return DONE;
}

enum { RUN = 8 * DOUBLES }; /* numbers taken together, so that their chains of operations overlap */

INLINE void load_run(const double *x, Size count, Doubles run[8]) {
    double padded[RUN];
    if (count < RUN) x = memcpy(memset(padded, 0, sizeof padded), x, count * sizeof *x);
    EACH(j, 8) run[j] = ((const Doubles *)x)[j];
}

INLINE void store_run(const Doubles run[8], Size count, double *values) {
    double found[RUN];
    EACH(j, 8) ((Doubles *)(count < RUN ? found : values))[j] = run[j];
    if (count < RUN) memcpy(values, found, count * sizeof *values);
}

INLINE void horner(const double *coefficients, Size terms, const Doubles run[8], Doubles value[8]) {
    EACH(j, 8) value[j] = coefficients[terms - 1] - (Doubles){0};
    for (Size k = terms - 2; k >= 0; k--) EACH(j, 8) value[j] = value[j] * run[j] + coefficients[k];
}

KERNEL void polynomial(const double *coefficients, Size terms, const double *x, Size count, double *values) {
    for (Size at = 0; at < count; at += RUN) {
        Doubles run[8], value[8];
        load_run(x + at, count - at, run);
        horner(coefficients, terms, run, value);
        store_run(value, count - at, values + at);
    }
}

#define WHOLE 0x1.8p52 /* adding it rounds to even, into the lowest bits */
#define WHOLE_BITS 0x4338000000000000

/* Clips to plus or minus `limit`. NaN stays NaN. */
INLINE Doubles held_within(Doubles x, double limit) {
    const Longs beyond = (Doubles)((Longs)x & INT64_MAX) > limit;
    const Longs end = ((Longs)x & INT64_MIN) | (Longs)(limit - (Doubles){0});
    return (Doubles)((beyond & end) | (~beyond & (Longs)x));
}

KERNEL void exponential(const double *series, Size terms, const double ln2[2], const double *x, Size count,
                        double *values) {
    typedef uint64_t Bits __attribute__((vector_size(WIDTH)));
    for (Size at = 0; at < count; at += RUN) {
        Doubles run[8], value[8], power[8];
        load_run(x + at, count - at, run);
        EACH(j, 8) {
            const Doubles held = held_within(run[j], 700), raised = held / (ln2[0] + ln2[1]) + WHOLE;
            run[j] = held - (raised - WHOLE) * ln2[0] - (raised - WHOLE) * ln2[1];
            power[j] = (Doubles)(((Bits)raised + 1023) << 52);
        }
        horner(series, terms, run, value);
        EACH(j, 8) value[j] *= power[j];
        store_run(value, count - at, values + at);
    }
}

KERNEL void logarithm(const double *series, Size terms, const double ln2[2], const double *x, Size count,
                      double *values) {
    const Longs least = (Longs)(1e-300 - (Doubles){0}), whole = (Longs)(WHOLE - (Doubles){0});
    for (Size at = 0; at < count; at += RUN) {
        Doubles run[8], ratio[8], square[8], value[8], twos[8];
        load_run(x + at, count - at, run);
        EACH(j, 8) {
            const Longs small = run[j] < 1e-300, bits = (small & least) | (~small & (Longs)run[j]);
            const Longs half = (bits & 0xfffffffffffff) | (int64_t)1022 << 52, low = (Doubles)half < 0x1.6a09e667f3bcdp-1;
            const Doubles fraction = (Doubles)(half + (low & (int64_t)1 << 52));
            twos[j] = (Doubles)(whole + (bits >> 52) - 1022 + low) - WHOLE;
            ratio[j] = (fraction - 1) / (fraction + 1) + ((Doubles)bits - (Doubles)bits); /* NaN unless finite */
            square[j] = ratio[j] * ratio[j];
        }
        horner(series, terms, square, value);
        EACH(j, 8) value[j] = twos[j] * ln2[0] + (2 * ratio[j] * value[j] + twos[j] * ln2[1]);
        store_run(value, count - at, values + at);
    }
}

/* `table` has the risk and the loss's smooth part, at 256 steps to a logit either side of its middle. */
KERNEL void logistic_errors(const double (*table)[2], Size size, const double *predictor, const float *labels,
                            const uint8_t *known, Size count, double *errors) {
    const double end = (double)((size - 1) / 2);
    for (Size at = 0; at < count; at += RUN) {
        const Size some = least(RUN, count - at);
        int32_t place[RUN];
        double found[RUN][2];
        for (Size i = 0; i < some; i++) {
            const double steps = predictor[at + i] * 256, raised = steps > -end ? steps : -end;
            place[i] = (int32_t)((raised < end ? raised : end) + WHOLE - WHOLE + end);
        }
        for (Size i = 0; i < some; i++) memcpy(found[i], table[place[i]], sizeof *found);
        _Pragma("GCC ivdep") for (Size i = 0; i < some; i++) {
            const double z = predictor[at + i], label = labels[at + i], risk = found[i][0], counts = known[at + i];
            errors[at + i] = ((z > 0 ? z : 0) - label * z + found[i][1]) * counts;
            errors[count + at + i] = (label - risk) * counts;
            errors[2 * count + at + i] = risk * (1 - risk) * counts;
        }
    }
}

/* `lines` has the knot, the height there and the slope of each piece. */
KERNEL void encode(const double (*lines)[3], Size pieces, const double *x, Size count, int16_t *codes) {
    for (Size at = 0; at < count; at += RUN) {
        Doubles run[8];
        Longs passed[8] = {0};
        int64_t piece[RUN];
        double height[RUN];
        const Size some = least(RUN, count - at);
        load_run(x + at, some, run);
        for (Size k = 1; k < pieces; k++) EACH(j, 8) passed[j] -= lines[k][0] < run[j];
        EACH(j, 8) ((Longs *)piece)[j] = passed[j];
        for (Size i = 0; i < some; i++) {
            const double *line = lines[piece[i]];
            height[i] = line[1] + line[2] * (x[at + i] - line[0]);
        }
        for (Size i = 0; i < some; i++) {
            double held = height[i] < -CODE_LIMIT ? -CODE_LIMIT : height[i];
            held = held > CODE_LIMIT ? CODE_LIMIT : held;
            held = (held == held ? held : BLANK) + WHOLE;
            int64_t bits;
            memcpy(&bits, &held, sizeof bits);
            codes[at + i] = (int16_t)bits;
        }
    }
}
