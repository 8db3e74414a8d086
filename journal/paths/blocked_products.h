/* A rival to layer_products in exact/c/layers.h, which was slower: see ../training-steps.md. It goes after that file. */

enum { SQUARE = 8, STRETCH = 320 };

KERNEL void blocked_products(const float *left, Size lefts, const float *right, Size rights, Size rows, double *sums) {
    for (Size top = 0; top < lefts; top += SQUARE)
        for (Size start = 0; start < rights; start += SQUARE) {
            const Size high = least(SQUARE, lefts - top), wide = least(SQUARE, rights - start);
            _Alignas(64) float lanes[SQUARE][SQUARE][LAYER_LANES] = {0};
            for (Size first = 0; first < rows; first += STRETCH)
                for (Size down = 0; down < high; down += ABREAST)
                    for (Size across = 0; across < wide; across += 4) {
                        const float *a[ABREAST], *b[4];
                        EACH(i, ABREAST) a[i] = left + least(top + down + i, lefts - 1) * rows;
                        EACH(j, 4) b[j] = right + least(start + across + j, rights - 1) * rows;
                        for (int lane = 0; lane < LAYER_LANES; lane += LANES) {
                            Floats tile[ABREAST][4];
                            EACH(i, ABREAST) EACH(j, 4) tile[i][j] = *(Floats *)(lanes[down + i][across + j] + lane);
                            for (Size row = first + lane; row < least(first + STRETCH, rows); row += LAYER_LANES)
                                EACH(i, ABREAST) EACH(j, 4)
                                    tile[i][j] += *(const Floats *)(a[i] + row) * *(const Floats *)(b[j] + row);
                            EACH(i, ABREAST) EACH(j, 4) *(Floats *)(lanes[down + i][across + j] + lane) = tile[i][j];
                        }
                    }
            for (Size i = 0; i < high; i++)
                for (Size j = 0; j < wide; j++) sums[(top + i) * rights + start + j] = joined(lanes[i][j]);
        }
}
