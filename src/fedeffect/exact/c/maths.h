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

KERNEL void polynomial(const double *coefficients, Size terms, const double *x, Size count, double *values) {
    for (Size at = 0; at < count; at += RUN) {
        Doubles run[8], value[8];
        double found[RUN];
        load_run(x + at, count - at, run);
        EACH(j, 8) value[j] = coefficients[terms - 1] - (Doubles){0};
        for (Size k = terms - 2; k >= 0; k--) EACH(j, 8) value[j] = value[j] * run[j] + coefficients[k];
        EACH(j, 8) ((Doubles *)found)[j] = value[j];
        for (Size i = 0; i < least(RUN, count - at); i++) values[at + i] = found[i];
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
            held = (held == held ? held : BLANK) + 0x1.8p52; /* rounds to even, into the lowest bits */
            int64_t bits;
            memcpy(&bits, &held, sizeof bits);
            codes[at + i] = (int16_t)bits;
        }
    }
}
