/* Not used: src/fedeffect/exact/c/feature_map.h with the features sorted by their atoms. See ../native-kernels.md. */

/* Features, a tile of rows at a time. Only the columns, and the atoms that several features share, are
 * stored. Every other value goes from its source to the feature's bytes in registers. */

enum {
    DEPTH = 8, /* vectors in a tile */
    TILE = DEPTH * LANES,
    BATCH = 64, /* features that `predict_codes` makes before it uses them */
    AHEAD = 8,  /* features for which `features` fetches the block's memory early */
};

typedef struct {
    Floats part[DEPTH];
} Tile;

typedef struct {
    int32_t column;
    float weight;
} Term;

typedef struct {
    const FeatureMap *map;
    Tile *sources;   /* the columns, the directions, then the shared atoms */
    int32_t *stored; /* for each atom, its place in `sources`, or -1 */
    Term *terms;     /* the directions' weights that are not zero */
    Size *ends;      /* where each direction's terms end */
    int32_t *order;  /* the features that are wanted */
    Size wanted;
} Work;

KERNEL void release(Work *work) {
    free(work->sources), free(work->stored), free(work->terms), free(work->ends), free(work->order);
}

/* Features in this order of theirs find their first atom in the nearest cache, and their branches foreseen. */
INLINE Size rank(const FeatureMap *map, Size feature) {
    const int32_t *atoms = map->factors + 3 * feature;
    return ((atoms[1] != 0) + (atoms[2] != 0)) * (map->atoms + 1) + atoms[0];
}

/* List the features by rank, leaving out any that has `coefficients` and only zeros among them. */
KERNEL Status arrange(Work *work, const int16_t *coefficients, Size models) {
    const FeatureMap *map = work->map;
    const Size ranks = 3 * (map->atoms + 1);
    int32_t *starts = zeros((ranks + 1 + map->features) * sizeof *starts);
    if (!starts) return NO_MEMORY;
    int32_t *wanted = starts + ranks + 1;
    for (Size f = 0; f < map->features; f++) {
        wanted[f] = !coefficients;
        for (Size m = 0; m < models; m++) wanted[f] |= coefficients[m * map->features + f] != 0;
        starts[rank(map, f) + 1] += wanted[f];
        EACH(k, 3) work->stored[map->factors[3 * f + k]] += wanted[f];
    }
    for (Size at = 0; at < ranks; at++) starts[at + 1] += starts[at];
    for (Size f = 0; f < map->features; f++)
        if (wanted[f]) work->order[starts[rank(map, f)]++] = (int32_t)f;
    work->wanted = starts[ranks];
    free(starts);
    return DONE;
}

KERNEL Status prepare(Work *work, const FeatureMap *map, const int16_t *coefficients, Size models) {
    *work = (Work){
        .map = map,
        .stored = zeros((map->atoms + 1) * sizeof(int32_t)),
        .terms = scratch((map->directions * map->mixes + 1) * sizeof(Term)),
        .ends = scratch(map->directions * sizeof(Size)),
        .order = scratch(map->features * sizeof(int32_t)),
    };
    if (!work->stored || !work->terms || !work->ends || !work->order || arrange(work, coefficients, models) != DONE)
        return NO_MEMORY;
    Size places = map->columns + map->directions, end = 0;
    for (Size atom = 1; atom <= map->atoms; atom++) work->stored[atom] = work->stored[atom] > 1 ? places++ : -1;
    for (Size d = 0; d < map->directions; work->ends[d++] = end)
        for (Size j = 0; j < map->mixes; j++) {
            int weight = map->weights[d * map->mixes + j];
            work->terms[end] = (Term){map->mixed[j], (float)weight / WEIGHT_UNIT};
            end += weight != 0;
        }
    return (work->sources = scratch(places * sizeof(Tile))) ? DONE : NO_MEMORY;
}

INLINE void atom_values(const Work *work, Size atom, Floats t[DEPTH]) {
    const FeatureMap *map = work->map;
    const Tile *source = work->sources + map->source[atom - 1];
    EACH(j, DEPTH) t[j] = (source->part[j] - map->start[atom - 1]) * map->slope[atom - 1];
    const int shape = map->shape[atom - 1];
    if (shape == SINUSOID) EACH(j, DEPTH) {
        Floats f = fraction(t[j]), p = f * (0.5f - magnitude(f));
        t[j] = p * (magnitude(p) * 57.6f + 12.4f);
    } else if (shape == SIGMOID) EACH(j, DEPTH) {
        Floats held = lesser(greater(t[j], all(-3)), all(3)), square = held * held;
        t[j] = held * (square + 27.0f) / (square * 18.0f + 54.0f) + 0.5f;
    } else EACH(j, DEPTH) t[j] = lesser(greater(t[j], all(shape == LINE ? -1 : 0)), all(1));
}

/* Fill `sources` from `count` rows of the codes, whose covariates are `rows` apart. */
KERNEL void read_tile(const Work *work, const int16_t *codes, Size rows, Size count) {
    const FeatureMap *map = work->map;
    for (Size c = 0; c < map->columns; c++) {
        const int16_t *code = codes + map->covariate[c] * rows;
        int16_t padded[TILE];
        if (count < TILE) code = memcpy(memset(padded, 0, sizeof padded), code, count * sizeof *code);
        float *column = (float *)(work->sources + c);
        const int16_t level = (int16_t)map->level[c];
        if (map->level[c] == NUMBER)
            for (int i = 0; i < TILE; i++) column[i] = code[i] & -(code[i] != BLANK);
        else
            for (int i = 0; i < TILE; i++) column[i] = INDICATOR & -(code[i] == level);
    }
    for (Size d = 0, at = 0; d < map->directions; d++) {
        Floats sum[DEPTH] = {0};
        for (; at < work->ends[d]; at++) {
            const Term term = work->terms[at];
            EACH(j, DEPTH) sum[j] = add_exact_product(sum[j], all(term.weight), work->sources[term.column].part[j]);
        }
        EACH(j, DEPTH) work->sources[map->columns + d].part[j] = sum[j];
    }
    for (Size atom = 1; atom <= map->atoms; atom++)
        if (work->stored[atom] >= 0) {
            Floats t[DEPTH];
            atom_values(work, atom, t);
            EACH(j, DEPTH) work->sources[work->stored[atom]].part[j] = t[j];
        }
}

INLINE void factor_values(const Work *work, Size atom, Floats t[DEPTH]) {
    if (atom == 0) EACH(j, DEPTH) t[j] = all(1);
    else if (work->stored[atom] < 0) atom_values(work, atom, t);
    else EACH(j, DEPTH) t[j] = work->sources[work->stored[atom]].part[j];
}

/* One feature's values in the tile that was read last. */
INLINE void write_feature(const Work *work, Size feature, int8_t values[TILE]) {
    const int32_t *atoms = work->map->factors + 3 * feature;
    Floats product[DEPTH], t[DEPTH];
    factor_values(work, atoms[0], product);
    EACH(k, 2) if (atoms[k + 1]) {
        factor_values(work, atoms[k + 1], t);
        EACH(j, DEPTH) product[j] *= t[j];
    }
    EACH(j, DEPTH) product[j] *= work->map->gain[feature];
    EACH(j, DEPTH / 4) ((Bytes *)values)[j] = rounded(product + 4 * j);
}

KERNEL Status features(const FeatureMap *map, const int16_t *codes, Size rows, int8_t *block) {
    Work work;
    const Status status = prepare(&work, map, NULL, 0);
    for (Size row = 0; status == DONE && row < rows; row += TILE) {
        const Size count = least(TILE, rows - row);
        read_tile(&work, codes + row, rows, count);
        for (Size at = 0; at < work.wanted; at++) {
            int8_t last[TILE], *values = block + work.order[at] * rows + row;
            const int8_t *later = block + work.order[least(at + AHEAD, work.wanted - 1)] * rows + row;
            __builtin_prefetch(later + count / 2, 1), __builtin_prefetch(later + count - 1, 1);
            write_feature(&work, work.order[at], count == TILE ? values : last);
            if (count < TILE) memcpy(values, last, count);
        }
    }
    release(&work);
    return status;
}

KERNEL Status predict_codes(const FeatureMap *map, const int16_t *codes, Size rows, const int16_t *coefficients,
                            Size models, int64_t *total) {
    Work work;
    const int ready = prepare(&work, map, coefficients, models) == DONE;
    Strip *strips = ready ? strips_of(coefficients, map->features, models, work.order, work.wanted) : NULL;
    int32_t *sums = zeros(models * TILE * sizeof *sums);
    const Status status = strips && sums ? DONE : NO_MEMORY;
    for (Size row = 0; status == DONE && row < rows; row += TILE) {
        const Size count = least(TILE, rows - row);
        read_tile(&work, codes + row, rows, count);
        for (Size at = 0; at < work.wanted; at += BATCH) {
            _Alignas(64) int8_t batch[BATCH * TILE];
            const Size some = least(BATCH, work.wanted - at);
            for (Size f = 0; f < some; f++) write_feature(&work, work.order[at + f], batch + f * TILE);
            predict_strips(batch, some, TILE, strips + at / (2 * PAIRS) * models, models, sums);
            if ((at + some) % SAFE_TERMS == 0 || at + some == work.wanted) flush(sums, count, models, total + row, rows);
        }
    }
    release(&work), free(strips), free(sums);
    return status;
}
