/* Twins of layers.py. Each sum takes its terms in the order given there, whatever the width of a vector. */

enum { ABREAST = REGISTERS / 8 }; /* vectors of rows that a tile of four units works on */

/* Four units' weighted sums, from unit `first` on. Any beyond the last repeat it. */
INLINE void weigh_tile(const float *weights, Size first, Size units, Size inputs, const float *values, Size rows,
                       Floats sums[4][ABREAST]) {
    const float *own[4];
    EACH(u, 4) {
        own[u] = weights + least(first + u, units - 1) * inputs;
        EACH(v, ABREAST) sums[u][v] = (Floats){0};
    }
    for (Size k = 0; k < inputs; k++, values += rows) EACH(u, 4) EACH(v, ABREAST)
        sums[u][v] += own[u][k] * ((const Floats *)values)[v];
}

INLINE Floats nearly_tanh(Floats z) {
    const Floats held = lesser(greater(z, all(-3)), all(3)), square = held * held;
    return held * (square + 27) / (square * 9 + 27);
}

KERNEL void layer_inputs(const int8_t *features, Size stride, Size units, Size rows, const float *gains,
                         float *restrict inputs) {
    for (Size u = 0; u < units; u++)
        for (Size row = 0; row < rows; row++) inputs[u * rows + row] = features[u * stride + row] * gains[u];
}

KERNEL void layer_forward(const float *weights, Size units, Size inputs, const float *values, Size rows,
                          const float *mix, float *sums, float *curved) {
    const float crease = mix[0], sigmoid = mix[1];
    for (Size row = 0; row < rows; row += ABREAST * LANES)
        for (Size first = 0; first < units; first += 4) {
            Floats tile[4][ABREAST];
            weigh_tile(weights, first, units, inputs, values + row, rows, tile);
            EACH(u, 4) if (first + u < units) EACH(v, ABREAST) {
                const Size at = (first + u) * rows + row + v * LANES;
                const Floats z = tile[u][v], t = nearly_tanh(z);
                *(Floats *)(sums + at) = z;
                *(Floats *)(curved + at) = crease * magnitude(z) + sigmoid * t;
            }
        }
}

KERNEL void layer_backward(const float *weights, Size units, Size inputs, const float *errors, Size rows,
                           const float *mix, float *sums, float *pushes) {
    const float crease = mix[0], sigmoid = mix[1];
    for (Size row = 0; row < rows; row += ABREAST * LANES)
        for (Size first = 0; first < units; first += 4) {
            Floats tile[4][ABREAST];
            weigh_tile(weights, first, units, inputs, errors + row, rows, tile);
            EACH(u, 4) if (first + u < units) EACH(v, ABREAST) {
                const Size at = (first + u) * rows + row + v * LANES, lane = (row + v * LANES) % LAYER_LANES;
                const Floats pull = tile[u][v], z = *(const Floats *)(sums + at), t = nearly_tanh(z);
                const Floats sign = (Floats)(((Ints)z & INT32_MIN) | (Ints)all(1));
                const Floats shapes[2] = {magnitude(z), t};
                *(Floats *)(sums + at) = pull * (crease * sign + sigmoid * (1 - t * t));
                EACH(s, 2) *(Floats *)(pushes + (s * units + first + u) * LAYER_LANES + lane) += pull * shapes[s];
            }
        }
}

INLINE float joined(const float lanes[LAYER_LANES]) {
    float halves[8];
    EACH(i, 8) halves[i] = lanes[i] + lanes[i + 8];
    EACH(i, 4) halves[i] += halves[i + 4];
    return (halves[0] + halves[2]) + (halves[1] + halves[3]);
}

KERNEL void layer_products(const float *left, Size lefts, const float *right, Size rights, Size rows, double *sums) {
    const int symmetric = left == right && lefts == rights;
    for (Size top = 0; top < lefts; top += ABREAST)
        for (Size start = symmetric ? top / 4 * 4 : 0; start < rights; start += 4) {
            _Alignas(64) float lanes[ABREAST][4][LAYER_LANES];
            const float *a[ABREAST], *b[4];
            EACH(i, ABREAST) a[i] = left + least(top + i, lefts - 1) * rows;
            EACH(j, 4) b[j] = right + least(start + j, rights - 1) * rows;
            for (int lane = 0; lane < LAYER_LANES; lane += LANES) {
                Floats tile[ABREAST][4] = {0};
                for (Size row = lane; row < rows; row += LAYER_LANES) EACH(i, ABREAST) EACH(j, 4)
                    tile[i][j] += *(const Floats *)(a[i] + row) * *(const Floats *)(b[j] + row);
                EACH(i, ABREAST) EACH(j, 4) *(Floats *)(lanes[i][j] + lane) = tile[i][j];
            }
            for (Size i = 0; i < least(ABREAST, lefts - top); i++)
                for (Size j = 0; j < least(4, rights - start); j++)
                    sums[(top + i) * rights + start + j] = joined(lanes[i][j]);
        }
    for (Size i = 0; symmetric && i < lefts; i++)
        for (Size j = 0; j < i; j++) sums[i * rights + j] = sums[j * rights + i];
}
