/* Features, a tile of rows at a time. A base's first atom stays in registers if no other base has it.
 * The columns, the directions, the gates and the other atoms are stored for the tile. */

enum { BATCH = 64 }; /* features that `predict_codes` makes before it uses them */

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

INLINE const int16_t *whole_tile(const int16_t *code, Size count, int16_t padded[TILE]) {
    return count < TILE ? memcpy(memset(padded, 0, TILE * sizeof *code), code, count * sizeof *code) : code;
}

INLINE void mark(const Gate gate, const int16_t *restrict code, int8_t *restrict marks) {
    for (int i = 0; i < TILE; i++) {
        const int16_t value = code[i] == BLANK ? gate.blank : code[i];
        marks[i] = (int8_t)-((uint16_t)(value - gate.low) <= gate.span) ^ gate.flip;
    }
}

/* Fill `sources` and the gates' marks from `count` rows of the codes, whose covariates are `rows` apart. */
KERNEL void read_tile(const Work *work, const int16_t *codes, Size rows, Size count) {
    const FeatureMap *map = work->map;
    int16_t padded[TILE];
    for (const Gate *gate = work->gates; gate < work->gates + work->gate_count; gate++)
        mark(*gate, whole_tile(codes + gate->covariate * rows, count, padded), (int8_t *)(work->marks + gate->place));
    for (Size c = 0; c < map->columns; c++) {
        if (!work->is_read[c]) continue;
        const int16_t *code = whole_tile(codes + map->covariate[c] * rows, count, padded);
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

/* One feature's values in the tile that was read last. Features must be taken in order. */
INLINE void write_feature(const Work *work, const Recipe *recipe, int8_t values[TILE]) {
    Bytes bytes[DEPTH / 4];
    Marks *marks = work->marks;
    if (recipe->is_made) EACH(j, DEPTH / 4) bytes[j] = marks[recipe->base].part[j];
    else {
        const int32_t *atoms = recipe->atoms;
        Floats product[DEPTH];
        if (atoms[0] == 0) EACH(j, DEPTH) product[j] = all(1);
        else if (work->stored[atoms[0]] < 0) atom_values(work, atoms[0], product);
        else EACH(j, DEPTH) product[j] = work->sources[work->stored[atoms[0]]].part[j];
        EACH(k, 2) if (atoms[k + 1]) EACH(j, DEPTH) product[j] *= work->sources[work->stored[atoms[k + 1]]].part[j];
        EACH(j, DEPTH) product[j] *= recipe->gain;
        EACH(j, DEPTH / 4) bytes[j] = rounded(product + 4 * j);
        if (recipe->base) EACH(j, DEPTH / 4) marks[recipe->base].part[j] = bytes[j];
    }
    if (recipe->is_gated) EACH(j, DEPTH / 4) {
        const Bytes sign = marks[recipe->sign].part[j];
        EACH(k, 3) bytes[j] &= marks[recipe->masks[k]].part[j];
        bytes[j] = (bytes[j] ^ sign) - sign;
    }
    EACH(j, DEPTH / 4) ((Bytes *)values)[j] = bytes[j];
}

KERNEL Status features(const FeatureMap *map, const int16_t *codes, Size rows, int8_t *block) {
    Work work;
    const Status status = prepare(&work, map, NULL, 0);
    for (Size row = 0; status == DONE && row < rows; row += TILE) {
        const Size count = least(TILE, rows - row);
        read_tile(&work, codes + row, rows, count);
        for (Size f = 0; f < map->features; f++) {
            int8_t last[TILE], *values = block + f * rows + row;
            write_feature(&work, work.recipes + f, count == TILE ? values : last);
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
            for (Size f = 0; f < some; f++) write_feature(&work, work.recipes + at + f, batch + f * TILE);
            predict_strips(batch, some, TILE, strips + at / (2 * PAIRS) * models, models, sums);
            if ((at + some) % SAFE_TERMS == 0 || at + some == work.count) flush(sums, count, models, total + row, rows);
        }
    }
    release(&work), free(strips), free(sums);
    return status;
}
