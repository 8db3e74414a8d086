/* Features, a tile of rows at a time. A feature's first atom stays in registers if no other feature has it.
 * The columns, the directions and the other atoms are stored for the tile. */

enum {
    DEPTH = 8, /* vectors in a tile */
    TILE = DEPTH * LANES,
    BATCH = 64, /* features that `predict_codes` makes before it uses them */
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
    Tile *sources;   /* the columns, the directions, then the stored atoms */
    int32_t *stored; /* for each atom, its place in `sources`, or -1 */
    Term *terms;     /* the directions' weights that are not zero */
    Size *ends;      /* where each direction's terms end */
    int32_t *wanted; /* features */
    Size count;      /* of those */
} Work;

KERNEL void release(Work *work) {
    free(work->sources), free(work->stored), free(work->terms), free(work->ends), free(work->wanted);
}

/* With `coefficients`, a feature that has only zeros among them is not wanted, nor its atoms. */
KERNEL Status prepare(Work *work, const FeatureMap *map, const int16_t *coefficients, Size models) {
    *work = (Work){
        .map = map,
        .stored = zeros((map->atoms + 1) * sizeof(int32_t)),
        .terms = scratch((map->directions * map->mixes + 1) * sizeof(Term)),
        .ends = scratch(map->directions * sizeof(Size)),
        .wanted = scratch(map->features * sizeof(int32_t)),
    };
    if (!work->stored || !work->terms || !work->ends || !work->wanted) return NO_MEMORY;
    for (Size f = 0; f < map->features; f++) {
        int wanted = !coefficients;
        for (Size m = 0; m < models; m++) wanted |= coefficients[m * map->features + f] != 0;
        if (wanted) work->wanted[work->count++] = (int32_t)f;
        EACH(k, 3) work->stored[map->factors[3 * f + k]] += wanted * (k ? 2 : 1);
    }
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
    if (shape == WAVE) EACH(j, DEPTH) {
        Floats f = fraction(t[j]), p = f * (0.5f - magnitude(f));
        t[j] = p * (magnitude(p) * 57.6f + 12.4f);
    } else if (shape == SIGMOID) EACH(j, DEPTH) {
        Floats held = lesser(greater(t[j], all(-3)), all(3)), square = held * held;
        t[j] = held * (square + 27.0f) / (square * 18.0f + 54.0f) + 0.5f;
    } else if (shape == BUMP) EACH(j, DEPTH) {
        Floats held = lesser(magnitude(t[j]), all(0.875f));
        t[j] = 1.0f - held * held;
        EACH(k, 4) t[j] *= t[j];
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

/* One feature's values in the tile that was read last. */
INLINE void write_feature(const Work *work, Size feature, int8_t values[TILE]) {
    const int32_t *atoms = work->map->factors + 3 * feature;
    Floats product[DEPTH];
    if (atoms[0] == 0) EACH(j, DEPTH) product[j] = all(1);
    else if (work->stored[atoms[0]] < 0) atom_values(work, atoms[0], product);
    else EACH(j, DEPTH) product[j] = work->sources[work->stored[atoms[0]]].part[j];
    EACH(k, 2) if (atoms[k + 1]) EACH(j, DEPTH) product[j] *= work->sources[work->stored[atoms[k + 1]]].part[j];
    EACH(j, DEPTH) product[j] *= work->map->gain[feature];
    EACH(j, DEPTH / 4) ((Bytes *)values)[j] = rounded(product + 4 * j);
}

KERNEL Status features(const FeatureMap *map, const int16_t *codes, Size rows, int8_t *block) {
    Work work;
    const Status status = prepare(&work, map, NULL, 0);
    for (Size row = 0; status == DONE && row < rows; row += TILE) {
        const Size count = least(TILE, rows - row);
        read_tile(&work, codes + row, rows, count);
        for (Size f = 0; f < map->features; f++) {
            int8_t last[TILE], *values = block + f * rows + row;
            write_feature(&work, f, count == TILE ? values : last);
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
    Strip *strips = ready ? strips_of(coefficients, map->features, models, work.wanted, work.count) : NULL;
    int32_t *sums = zeros(models * TILE * sizeof *sums);
    const Status status = strips && sums ? DONE : NO_MEMORY;
    for (Size row = 0; status == DONE && row < rows; row += TILE) {
        const Size count = least(TILE, rows - row);
        read_tile(&work, codes + row, rows, count);
        for (Size at = 0; at < work.count; at += BATCH) {
            _Alignas(64) int8_t batch[BATCH * TILE];
            const Size some = least(BATCH, work.count - at);
            for (Size f = 0; f < some; f++) write_feature(&work, work.wanted[at + f], batch + f * TILE);
            predict_strips(batch, some, TILE, strips + at / (2 * PAIRS) * models, models, sums);
            if ((at + some) % SAFE_TERMS == 0 || at + some == work.count) flush(sums, count, models, total + row, rows);
        }
    }
    release(&work), free(strips), free(sums);
    return status;
}
