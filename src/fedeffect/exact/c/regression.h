/* The twin of `one_pass` in regression.py. */

/* From one model's predictors in a tile to its residuals, and its loss. */
KERNEL int64_t judge_tile(const Labels *given, Size m, Size at, Size count, const double *predictor, int16_t *residuals) {
    double errors[3 * TILE];
    const float *labels = given->labels + at;
    const uint8_t *known = given->known + at;
    if (given->logistic[m]) logistic_errors(given->table, given->size, predictor, labels, known, count, errors);
    else for (Size i = 0; i < count; i++) {
        const double error = labels[i] - predictor[i], raised = error > -30 ? error : -30, held = raised < 30 ? raised : 30;
        errors[i] = held * (error - held / 2) * known[i], errors[count + i] = held * known[i];
    }
    const double share = given->shares[m], unit = given->logistic[m] ? 32767 : 1024;
    double sum = 0, losses[TILE] = {0}; /* whole numbers, which add up exactly in any order */
    for (Size i = 0; i < count; i++) {
        const double loss = errors[i] * share;
        losses[i] = (loss < 1e6 ? loss : 1e6) * 16384 + WHOLE - WHOLE;
        residuals[i] = (int16_t)(int32_t)(errors[count + i] * share * unit + WHOLE - WHOLE);
    }
    Doubles lanes = {0};
    for (Size i = 0; i < TILE / DOUBLES; i++) lanes += ((const Doubles *)losses)[i];
    EACH(i, DOUBLES) sum += lanes[i];
    return (int64_t)sum;
}

KERNEL Status regression_pass(const FeatureMap *map, Codes codes, const int16_t *coefficients, const double *units,
                              Size models, const Labels *given, int64_t *loss, int64_t *score, double *predictor) {
    Work work;
    Predictor p;
    Tile *values = zeros((map->features + 1) * sizeof *values), *residuals = zeros(models * sizeof *residuals);
    Ints *pulls = zeros(map->features * models * sizeof *pulls);
    const int started = start_work(&work, map) & start_predictor(&p, coefficients, units, models, map->features);
    const Status status = started && values && residuals && pulls ? DONE : NO_MEMORY;
    for (Size row = 0; status == DONE && row < codes.rows; row += TILE) {
        const Size count = least(TILE, codes.rows - row);
        read_tile(&work, codes, row, count);
        memset(residuals, 0, models * sizeof *residuals);
        predict_tile(&work, &p, values, 1, count, predictor + row, codes.rows);
        for (Size m = 0, at = row; m < models; m++, at += codes.rows)
            loss[m] += judge_tile(given, m, at, count, predictor + at, (int16_t *)(residuals + m));
        for (Size f = 0; f < map->features; f++) {
            Shorts held[DEPTH];
            EACH(j, DEPTH) held[j] = values[f].part[j];
            add_pulls(held, residuals, models, pulls + f * models);
        }
        flush_pulls(pulls, map->features, models, row, codes.rows, score);
    }
    end_work(&work), end_predictor(&p), free(values), free(residuals), free(pulls);
    return status;
}
