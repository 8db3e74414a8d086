/* Twins of feature_map.py, a tile of rows at a time. A feature stays in registers from its atoms to its use. */

enum {
    DEPTH = 8, /* vectors in a tile; 4 and 16 were slower, in journal/merged-models.md */
    SHORTS = WIDTH / 2,
    TILE = DEPTH * SHORTS,
    BATCH = 32,     /* features that `predict_codes` makes before it uses them */
    SAFE_TILES = 16 /* over which a lane of 32 bits can sum a feature times a short */
};

typedef struct {
    Shorts part[DEPTH];
} Tile;

/* Two tiles' rows side by side, or their sums: part[j][h] has the half h of every eight rows of vector j. */
typedef struct {
    Ints part[DEPTH][2];
} Wide;

/* A pair of mixed columns that has some weight in a direction. */
typedef struct {
    int32_t pair, weights;
} Mix;

typedef struct {
    const FeatureMap *map;
    Tile *sources, *stored; /* the columns and then the directions; the stored atoms */
    Wide *pairs;            /* of mixed columns */
    int32_t *place;         /* for each atom, 1 + its place in `stored`, or 0 if it is made where it is used */
    Mix *mixes;             /* each direction's, ended by one with no weights */
} Work;

INLINE Shorts every(int16_t x) { return x + (Shorts){0}; }
INLINE Shorts plus(Shorts a, Shorts b) { return (Shorts)((Halves)a + (Halves)b); } /* these may wrap round */
INLINE Shorts minus(Shorts a, Shorts b) { return (Shorts)((Halves)a - (Halves)b); }
INLINE Shorts low_product(Shorts a, Shorts b) { return (Shorts)((Halves)a * (Halves)b); }
INLINE Shorts held(Shorts x, int16_t low, int16_t high) { return short_min(short_max(x, every(low)), every(high)); }

/* Allocates the tiles. A curve that several features share gets one, so that it is computed once. */
INLINE int start_work(Work *work, const FeatureMap *map) {
    const Size sources = map->columns + map->directions;
    int32_t *place = zeros((map->atom_count + 1) * sizeof *place), stored = 0;
    for (Size i = 0; place && i < FACTORS * map->features; i++) place[map->factors[i] < 0 ? map->atom_count : map->factors[i]]++;
    for (Size a = 0; place && a < map->atom_count; a++) place[a] = place[a] > 1 && map->atoms[a].kind < ABOVE ? ++stored : 0;
    Tile *tiles = scratch((sources + stored + map->mixes) * sizeof(Tile));
    Mix *mixes = scratch(map->directions * (map->mixes / 2 + 1) * sizeof *mixes), *mix = mixes;
    for (Size d = 0; mixes && d < map->directions; d++, *mix++ = (Mix){0, 0})
        for (int32_t p = 0; p < map->mixes / 2; p++) {
            memcpy(&mix->weights, map->weights + d * map->mixes + 2 * p, sizeof mix->weights);
            mix->pair = p, mix += mix->weights != 0;
        }
    *work = (Work){map, tiles, tiles + sources, (Wide *)(tiles + sources + stored), place, mixes};
    return tiles && place && mixes;
}

INLINE void end_work(Work *work) { free(work->sources), free(work->place), free(work->mixes); }

INLINE void curve(const Work *work, Size number, Shorts t[DEPTH]) {
    const Atom *atom = work->map->atoms + number;
    const Tile *source = work->sources + work->map->source[number];
    if (atom->kind == SINUSOID) EACH(j, DEPTH) t[j] = source->part[j];
    else EACH(j, DEPTH) t[j] = held(source->part[j], atom->low, atom->high);
    const Shorts whole = every(atom->whole), part = every(atom->part), offset = every(atom->offset);
    if (atom->part) EACH(j, DEPTH) t[j] = plus(plus(low_product(t[j], whole), high_product(t[j], part)), offset);
    else EACH(j, DEPTH) t[j] = plus(low_product(t[j], whole), offset);
    if (atom->kind == SINUSOID) EACH(j, DEPTH) {
        const Shorts y = (Shorts)((Halves)times(t[j], minus(every(32760), short_abs(t[j]))) << 2);
        t[j] = times(y, times(short_abs(y), every(7373)) + 25395);
    } else if (atom->kind == SIGMOID) EACH(j, DEPTH) {
        Shorts e = minus(every(ONE), short_abs(t[j]));
        EACH(k, 2) e = times(e, e);
        const Shorts tail = plus(e, times(e, minus(every(ONE), e)) >> 2) >> 1;
        t[j] = tail ^ ((t[j] > 0) & ONE);
    } else if (atom->kind == BUMP) EACH(j, DEPTH) {
        t[j] = minus(every(ONE), times(t[j], t[j]));
        EACH(k, 4) t[j] = times(t[j], t[j]);
    }
}

KERNEL void read_columns(const Work *work, Codes codes, Size row, Size count) {
    const FeatureMap *map = work->map;
    for (Size c = 0; c < map->columns; c++) {
        const Shorts *code = (const Shorts *)(codes.at + map->covariate[c] * codes.stride + row);
        Tile *column = work->sources + c;
        if (count < TILE) code = memcpy(memset(column, 0, sizeof *column), code, count * sizeof(int16_t));
        else for (Size at = 0; at < DEPTH * WIDTH; at += 64) __builtin_prefetch((const char *)(code + DEPTH) + at, 0, 2);
        if (map->level[c] == NUMBER) EACH(j, DEPTH) column->part[j] = code[j] & (code[j] != BLANK);
        else EACH(j, DEPTH) column->part[j] = (code[j] == (int16_t)map->level[c]) & INDICATOR;
    }
}

KERNEL void mix_columns(const Work *work) {
    enum { SOME = REGISTERS / 4 };
    const FeatureMap *map = work->map;
    const Size pairs = map->mixes / 2;
    for (Size p = 0; p < pairs; p++) EACH(j, DEPTH) EACH(h, 2)
        work->pairs[p].part[j][h] = (Ints)zipped(work->sources[2 * p].part[j], work->sources[2 * p + 1].part[j], h);
    const Mix *mix = work->mixes;
    for (Size d = 0; d < map->directions; d++, mix++) {
        const Mix *start = mix;
        EACH(part, DEPTH / SOME) {
            const int first = part * SOME;
            Ints sums[SOME][2];
            EACH(j, SOME) EACH(h, 2) sums[j][h] = WEIGHT_UNIT / 2 + (Ints){0};
            for (mix = start; mix->weights; mix++) EACH(j, SOME) EACH(h, 2)
                sums[j][h] = add_pairs(sums[j][h], (Shorts)work->pairs[mix->pair].part[first + j][h], (Shorts)(mix->weights + (Ints){0}));
            EACH(j, SOME) work->sources[map->columns + d].part[first + j] = unzipped(sums[j][0] >> 8, sums[j][1] >> 8);
        }
    }
}

KERNEL void read_tile(const Work *work, Codes codes, Size row, Size count) {
    read_columns(work, codes, row, count);
    mix_columns(work);
    for (Size a = 0; a < work->map->atom_count; a++)
        if (work->place[a]) {
            Shorts t[DEPTH];
            Tile *stored = work->stored + work->place[a] - 1;
            curve(work, a, t);
            EACH(j, DEPTH) stored->part[j] = t[j];
        }
}

/* One feature's values in the tile that was read last. */
INLINE void feature(const Work *work, Size f, Shorts values[DEPTH]) {
    const FeatureMap *map = work->map;
    const int32_t *factor = map->factors + FACTORS * f, *first = factor, *end = factor + FACTORS;
    EACH(j, DEPTH) values[j] = every(ONE);
    for (; factor < end && *factor >= 0 && map->atoms[*factor].kind < ABOVE; factor++) {
        Shorts t[DEPTH];
        const int32_t place = work->place[*factor];
        if (place) EACH(j, DEPTH) t[j] = work->stored[place - 1].part[j];
        else curve(work, *factor, t);
        if (factor == first) EACH(j, DEPTH) values[j] = t[j];
        else EACH(j, DEPTH) values[j] = times(values[j], t[j]);
    }
    const int16_t gain = map->gain[f];
    EACH(j, DEPTH) values[j] = times(values[j], every(gain));
    if (gain != FULL_SCALE) EACH(j, DEPTH) values[j] = held(values[j], -FULL_SCALE, FULL_SCALE);
    for (; factor < end && *factor >= 0; factor++) {
        const Atom *gate = map->atoms + *factor;
        const Tile *source = work->sources + map->source[*factor];
        const Shorts cut = every(gate->low);
        if (gate->kind == ABOVE) EACH(j, DEPTH) values[j] &= source->part[j] > cut;
        else if (gate->kind == BELOW) EACH(j, DEPTH) values[j] &= source->part[j] < cut;
        else EACH(j, DEPTH) {
            const Shorts below = source->part[j] < cut;
            values[j] = (values[j] ^ below) - below;
        }
    }
}

KERNEL Status features(const FeatureMap *map, Codes codes, int8_t *block) {
    Work work;
    const Status status = start_work(&work, map) ? DONE : NO_MEMORY;
    for (Size row = 0; status == DONE && row < codes.rows; row += TILE) {
        const Size count = least(TILE, codes.rows - row);
        read_tile(&work, codes, row, count);
        for (Size f = 0; f < map->features; f++) {
            Shorts values[DEPTH];
            int8_t last[TILE], *bytes = block + f * codes.rows + row;
            feature(&work, f, values);
            EACH(j, DEPTH / 2) ((Bytes *)(count == TILE ? bytes : last))[j] = narrowed(values[2 * j], values[2 * j + 1]);
            if (count < TILE) memcpy(bytes, last, count);
        }
    }
    end_work(&work);
    return status;
}

/* Add a batch's terms to the sums of so many models, at most four. `paired` is (pairs, every model). */
INLINE void predict_batch(const Tile *batch, Size pairs, const int32_t *paired, Size stride, const int models, Wide *sums) {
    const int some = REGISTERS / (models > 2 ? 16 : 8);
    for (int first = 0; first < DEPTH; first += some) {
        Ints part[4][4][2];
        EACH(m, models) EACH(j, some) EACH(h, 2) part[m][j][h] = sums[m].part[first + j][h];
        for (Size p = 0; p < pairs; p++) EACH(j, some) EACH(h, 2) {
            const Shorts both = zipped(batch[2 * p].part[first + j], batch[2 * p + 1].part[first + j], h);
            EACH(m, models) part[m][j][h] = add_pairs(part[m][j][h], both, (Shorts)(paired[p * stride + m] + (Ints){0}));
        }
        EACH(m, models) EACH(j, some) EACH(h, 2) sums[m].part[first + j][h] = part[m][j][h];
    }
}

KERNEL void predict_models(const Tile *batch, Size pairs, const int32_t *paired, Size models, Wide *sums) {
    for (Size m = 0; m < models; m += 4) EACH(more, 4) if (least(models - m, 4) == more + 1)
        predict_batch(batch, pairs, paired + m, models, more + 1, sums + m);
}

/* Move one model's sums into its totals, which are whole numbers. After the last feature they are given their unit. */
INLINE void flush_wide(Wide *sums, Size count, int is_first, double unit, double *total) {
    int32_t ordered[TILE];
    EACH(j, DEPTH) EACH(h, 2) EACH(i, LANES / 4)
        *(Four *)(ordered + j * SHORTS + 8 * i + 4 * h) = ((const Four *)&sums->part[j][h])[i];
    if (is_first) for (Size i = 0; i < count; i++) total[i] = ordered[i] * unit;
    else for (Size i = 0; i < count; i++) total[i] = (total[i] + ordered[i]) * unit;
    EACH(j, DEPTH) EACH(h, 2) sums->part[j][h] = (Ints){0};
}

/* Several models' coefficients, their units, and their sums for a tile. */
typedef struct {
    int32_t *paired;
    const double *units;
    Size models, features;
    Wide *sums;
} Predictor;

/* Add the terms of so many features, from `at` on. The models' totals are `stride` apart. */
INLINE void add_terms(const Predictor *p, const Tile *values, Size at, Size some, Size count, double *total, Size stride) {
    predict_models(values, (some + 1) / 2, p->paired + at / 2 * p->models, p->models, p->sums);
    const int is_last = at + some == p->features;
    for (Size m = 0; m < p->models && (is_last || (at + some) % (2 * SAFE_TERMS) == 0); m++)
        flush_wide(p->sums + m, count, at < 2 * SAFE_TERMS, is_last ? p->units[m] : 1, total + m * stride);
}

/* (pairs of features, models): two coefficients in each. */
KERNEL int32_t *paired_coefficients(const int16_t *coefficients, Size models, Size features) {
    int32_t *paired = zeros((features + 1) / 2 * models * sizeof *paired);
    for (Size m = 0; paired && m < models; m++)
        for (Size f = 0; f < features; f++)
            paired[f / 2 * models + m] |= (int32_t)((uint32_t)(uint16_t)coefficients[m * features + f] << f % 2 * 16);
    return paired;
}

INLINE int start_predictor(Predictor *p, const int16_t *coefficients, const double *units, Size models, Size features) {
    *p = (Predictor){paired_coefficients(coefficients, models, features), units, models, features, zeros(models * sizeof(Wide))};
    return p->paired && p->sums;
}

INLINE void end_predictor(Predictor *p) { free(p->paired), free(p->sums); }

/* The predictions for the tile that was read last. `values` has room for a batch, or with `keep` for all. */
KERNEL void predict_tile(const Work *work, const Predictor *p, Tile *values, int keep, Size count, double *found, Size stride) {
    for (Size at = 0; !at || at < p->features; at += BATCH, values += keep * BATCH) {
        const Size some = least(BATCH, p->features - at);
        for (Size f = 0; f < some; f++) {
            Shorts made[DEPTH];
            feature(work, at + f, made);
            EACH(j, DEPTH) values[f].part[j] = made[j];
        }
        add_terms(p, values, at, some, count, found, stride);
    }
}

KERNEL Status predict_codes(const FeatureMap *map, Codes codes, const int16_t *coefficients, const double *units, Size models,
                            double *found) {
    Work work;
    Predictor p;
    _Alignas(64) Tile batch[BATCH] = {0};
    const Status status = start_work(&work, map) & start_predictor(&p, coefficients, units, models, map->features) ? DONE : NO_MEMORY;
    for (Size row = 0; status == DONE && row < codes.rows; row += TILE) {
        const Size count = least(TILE, codes.rows - row);
        read_tile(&work, codes, row, count);
        predict_tile(&work, &p, batch, 0, count, found + row, codes.rows);
    }
    end_work(&work), end_predictor(&p);
    return status;
}

/* A few features at a time, over many tiles, since the processor can follow only so many streams from memory. */
KERNEL Status predict(Block block, const int16_t *coefficients, const double *units, Size models, double *found) {
    enum { STREAMS = 8, ROWS = 8192 };
    Predictor p;
    _Alignas(64) Tile batch[STREAMS] = {0};
    Wide *sums = zeros(ROWS / TILE * models * sizeof *sums);
    const Status status = start_predictor(&p, coefficients, units, models, block.features) && sums ? DONE : NO_MEMORY;
    for (Size start = 0; status == DONE && start < block.rows; start += ROWS)
        for (Size at = 0; !at || at < block.features; at += STREAMS)
            for (Size row = start, some = least(STREAMS, block.features - at); row < least(start + ROWS, block.rows); row += TILE) {
                const Size count = least(TILE, block.rows - row);
                for (Size f = 0; f < some; f++) {
                    int8_t last[TILE];
                    const int8_t *bytes = line_of(block, at + f) + row;
                    if (count < TILE) bytes = memcpy(memset(last, 0, TILE), bytes, count);
                    EACH(j, DEPTH) batch[f].part[j] = widened(bytes + j * SHORTS);
                }
                const Predictor of_tile = {p.paired, units, models, block.features, sums + (row - start) / TILE * models};
                add_terms(&of_tile, batch, at, some, count, found + row, block.rows);
            }
    end_predictor(&p), free(sums);
    return status;
}

/* Add one feature's products with each model's residuals to the lanes of `sums`. */
INLINE void add_pulls(const Shorts values[DEPTH], const Tile *residuals, Size models, Ints *sums) {
    for (Size m = 0; m < models; m++) {
        Ints chains[2] = {sums[m]};
        EACH(j, DEPTH) chains[j % 2] = add_pairs(chains[j % 2], values[j], residuals[m].part[j]);
        sums[m] = chains[0] + chains[1];
    }
}

/* Move the lanes into `total` after the last tile, or before they could overflow. */
KERNEL void flush_pulls(Ints *sums, Size features, Size models, Size row, Size rows, int64_t *total) {
    if ((row / TILE + 1) % SAFE_TILES && row + TILE < rows) return;
    for (Size f = 0; f < features; f++)
        for (Size m = 0; m < models; m++, sums++) {
            int64_t sum = 0;
            for (int i = 0; i < LANES; i++) sum += ((const int32_t *)sums)[i];
            total[m * features + f] += sum, *sums = (Ints){0};
        }
}

KERNEL Status accumulate_codes(const FeatureMap *map, Codes codes, const int16_t *residuals, Size models, int64_t *total) {
    Work work;
    Ints *sums = zeros(map->features * models * sizeof *sums);
    Tile *tiles = scratch(models * sizeof *tiles);
    const Status status = start_work(&work, map) && sums && tiles ? DONE : NO_MEMORY;
    for (Size row = 0; status == DONE && row < codes.rows; row += TILE) {
        const Size count = least(TILE, codes.rows - row);
        read_tile(&work, codes, row, count);
        if (count < TILE) memset(tiles, 0, models * sizeof *tiles);
        for (Size m = 0; m < models; m++) memcpy(tiles + m, residuals + m * codes.rows + row, count * sizeof *residuals);
        for (Size f = 0; f < map->features; f++) {
            Shorts values[DEPTH];
            feature(&work, f, values);
            add_pulls(values, tiles, models, sums + f * models);
        }
        flush_pulls(sums, map->features, models, row, codes.rows, total);
    }
    end_work(&work), free(sums), free(tiles);
    return status;
}
