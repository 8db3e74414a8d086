/* Features, a tile of rows at a time. Only the columns, and the atoms that several features share, are
 * stored. Every other value goes from its source to the feature's bytes in registers. */

enum { DEPTH = 8, TILE = DEPTH * LANES };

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
} Work;

KERNEL void release(Work *work) { free(work->sources), free(work->stored), free(work->terms), free(work->ends); }

KERNEL Status prepare(Work *work, const FeatureMap *map) {
    *work = (Work){map, NULL, calloc(map->atoms + 1, sizeof(int32_t)),
                   scratch((map->directions * map->mixes + 1) * sizeof(Term)), scratch(map->directions * sizeof(Size))};
    if (!work->stored || !work->terms || !work->ends) return NO_MEMORY;
    Size places = map->columns + map->directions, end = 0;
    for (Size i = 0; i < 3 * map->features; i++) work->stored[map->factors[i]]++;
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
    } else EACH(j, DEPTH) t[j] = lesser(greater(t[j], all(shape == LINE ? -1 : 0)), all(1));
}

/* Fill `sources` from `count` rows of the codes, whose covariates are `rows` apart. */
INLINE void read_tile(const Work *work, const int16_t *codes, Size rows, Size count) {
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

INLINE void feature_values(const Work *work, Size feature, Floats product[DEPTH]) {
    EACH(j, DEPTH) product[j] = all(1);
    EACH(k, 3) {
        const int32_t atom = work->map->factors[3 * feature + k];
        Floats t[DEPTH];
        if (atom == 0) continue;
        if (work->stored[atom] < 0) atom_values(work, atom, t);
        else EACH(j, DEPTH) t[j] = work->sources[work->stored[atom]].part[j];
        EACH(j, DEPTH) product[j] *= t[j];
    }
    EACH(j, DEPTH) product[j] *= work->map->gain[feature];
}

/* `count` rows of every feature, into a block whose features are `stride` apart. */
KERNEL void feature_tile(const Work *shared, const int16_t *codes, Size rows, Size count, int8_t *block, Size stride) {
    const FeatureMap map = *shared->map; /* copies, which the stores cannot alias */
    const Work work = {&map, shared->sources, shared->stored, shared->terms, shared->ends};
    read_tile(&work, codes, rows, count);
    for (Size f = 0; f < map.features; f++, block += stride) {
        Floats product[DEPTH];
        int8_t last[TILE];
        feature_values(&work, f, product);
        EACH(j, DEPTH / 4) ((Bytes *)(count == TILE ? block : last))[j] = rounded(product + 4 * j);
        if (count < TILE) memcpy(block, last, count);
    }
}

KERNEL Status features(const FeatureMap *map, const int16_t *codes, Size rows, int8_t *block) {
    Work work;
    Status status = prepare(&work, map);
    for (Size row = 0; status == DONE && row < rows; row += TILE)
        feature_tile(&work, codes + row, rows, least(TILE, rows - row), block + row, rows);
    release(&work);
    return status;
}

KERNEL Status predict_codes(const FeatureMap *map, const int16_t *codes, Size rows, const int16_t *coefficients,
                            Size models, int64_t *total) {
    Work work;
    int8_t *block = scratch(map->features * TILE);
    int64_t *sums = scratch(models * TILE * sizeof *sums);
    Status status = prepare(&work, map) == DONE && block && sums ? DONE : NO_MEMORY;
    for (Size row = 0; status == DONE && row < rows; row += TILE) {
        const Size count = least(TILE, rows - row);
        feature_tile(&work, codes + row, rows, count, block, count);
        memset(sums, 0, models * count * sizeof *sums);
        status = predict(block, map->features, count, coefficients, models, sums);
        for (Size m = 0; m < models; m++) memcpy(total + m * rows + row, sums + m * count, count * sizeof *sums);
    }
    release(&work), free(block), free(sums);
    return status;
}
