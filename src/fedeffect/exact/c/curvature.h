/* Left times right's transpose. Features that are mostly zero, as rules are, take only their other rows. */

/* The dense product copies its operands into the form that the path multiplies fastest. The costs are rough, and only
 * choose between two ways to the same sums. journal/native-kernels.md times both ways. */
#ifdef HAS_QUADS
typedef int8_t Staged;
#define OFFSET 128 /* makes the left operand unsigned; taken off again through the right one's sums */
#define add_products(sum, a, b) add_quads(sum, *(const Bytes *)(a), *(const Bytes *)(b))
#define SPARSE_COST 5   /* of a product, where a dense one costs 1 */
#define SETUP_COST 100  /* of transposing the right block, where a dense left feature costs 1 */
#else
typedef int16_t Staged;
#define OFFSET 0
#define add_products(sum, a, b) add_pairs(sum, *(const Shorts *)(a), *(const Shorts *)(b))
#define SPARSE_COST 3
#define SETUP_COST 30
#endif

enum {
    SPAN = 2048, /* rows at a time */
    STEP = WIDTH / sizeof(Staged),
    ACROSS = REGISTERS / 8,      /* right features in registers */
    PANEL = 64 / sizeof(Staged), /* right features in the second-level cache, for the dense product */
    BREADTH = 2 * WIDTH,         /* the same for the sparse one */
};

/* Some features of a block, in some order. */
typedef struct {
    const int8_t *block;
    int32_t *index;
    Size count;
} Side;

/* A symmetric product has the same order on both sides, and only its lower triangle is computed. */
typedef struct {
    Side left, right;
    Size dense;        /* the left features that come first */
    Size rows, stride; /* taken from each feature; between features */
    int symmetric;
    int64_t *total;
} Product;

INLINE const int8_t *values_of(const Product *p, Side side, Size at) {
    return side.block + side.index[least(at, side.count - 1)] * p->stride;
}

/* Add sums[j][i], for up to `height` left features from `top` on and `count` right ones from `start` on. */
INLINE void add_sums(const Product *p, Size top, Size end, const int height, Size start, Size count,
                     const int32_t *sums) {
    const Size stride = p->right.count, symmetric = p->symmetric;
    const int32_t *columns = p->right.index + start;
    int64_t *total = p->total;
    Size row[4], j = 0;
    EACH(i, height) row[i] = p->left.index[least(top + i, end - 1)];
    count = least(count, stride - start);
    for (const Size plain = top + height > end ? 0 : symmetric ? least(count, top - start) : count; j < plain; j++) {
        EACH(i, height) total[row[i] * stride + columns[j]] += sums[j * height + i];
        if (symmetric) EACH(i, height) total[columns[j] * stride + row[i]] += sums[j * height + i];
    }
    for (; j < count; j++) /* near the diagonal or the last feature */
        for (Size i = 0; i < least(height, end - top); i++) {
            if (!symmetric || top + i >= start + j) total[row[i] * stride + columns[j]] += sums[j * height + i];
            if (symmetric && top + i > start + j) total[columns[j] * stride + row[i]] += sums[j * height + i];
        }
}

/* Copy a feature, padded with zeros, and return its sum. */
INLINE int32_t stage(const int8_t *restrict feature, Size rows, Size padded, int offset, Staged *restrict copy) {
    int32_t sum = 0;
    for (Size row = 0; row < rows; row++) sum += feature[row], copy[row] = (Staged)(feature[row] ^ offset);
    memset(copy + rows, 0, (padded - rows) * sizeof(Staged));
    return sum;
}

/* products[j][i], for four staged features i on the left and `count` features j on the right. */
KERNEL void multiply_staged(const Staged *left, const Staged *right, const int32_t *excess, Size count, Size padded,
                            Four products[PANEL]) {
    const Size pitch = padded + STEP;
    for (Size at = 0; at < count; at += ACROSS, right += ACROSS * pitch) {
        Ints sums[ACROSS][4] = {0};
        for (Size row = 0; row < padded; row += STEP) EACH(j, ACROSS) EACH(i, 4)
            sums[j][i] = add_products(sums[j][i], left + i * pitch + row, right + j * pitch + row);
        EACH(j, ACROSS) products[at + j] = lane_sums(sums[j]) - excess[at + j];
    }
}

KERNEL Status dense_product(const Product *p) {
    /* The extra step keeps features from falling on the same sets of the cache. */
    const Size padded = round_up(p->rows, STEP), pitch = padded + STEP, tall = round_up(p->dense, 4);
    Staged *left = scratch((tall + PANEL) * pitch * sizeof(Staged));
    if (!left) return NO_MEMORY;
    Staged *panel = left + tall * pitch;
    for (Size i = 0; i < tall; i++) stage(values_of(p, p->left, i), p->rows, padded, OFFSET, left + i * pitch);
    for (Size start = 0, end = p->symmetric ? p->dense : p->right.count; start < end; start += PANEL) {
        const Size wide = least(PANEL, end - start);
        int32_t excess[PANEL];
        Four products[PANEL];
        for (Size j = 0; j < round_up(wide, ACROSS); j++)
            excess[j] = OFFSET * stage(values_of(p, p->right, start + j), p->rows, padded, 0, panel + j * pitch);
        for (Size top = p->symmetric ? start : 0; top < p->dense; top += 4) {
            const Size count = p->symmetric ? least(wide, top + 4 - start) : wide;
            multiply_staged(left + top * pitch, panel, excess, count, padded, products);
            add_sums(p, top, p->dense, 4, start, count, (int32_t *)products);
        }
    }
    free(left);
    return DONE;
}

/* Two rows of a sparse feature, and its values there. */
typedef struct {
    uint16_t row[2];
    union {
        int16_t each[2];
        int32_t paired;
    } value;
} Entry;

/* List a feature's rows that are not zero, and return where the list ends. */
INLINE Entry *list_entries(const int8_t *feature, Size rows, Entry *entries) {
    uint16_t found[SPAN + 1];
    Size count = 0;
    for (Size row = 0; row < rows; row++) found[count] = (uint16_t)row, count += feature[row] != 0;
    found[count] = 0;
    for (Size at = 0; at < count; at += 2) {
        const uint16_t first = found[at], second = found[at + 1];
        *entries++ = (Entry){{first, second}, {{feature[first], at + 1 < count ? feature[second] : 0}}};
    }
    return entries;
}

/* Copy BREADTH right features row by row, in the order that makes `pair_up` give them back in theirs. */
INLINE void transpose_panel(const Product *p, Size start, int8_t *panel) {
    for (Size at = 0; at < BREADTH; at += 8) {
        const int8_t *feature[8];
        int8_t strip[SPAN][8];
        const Size first = start + at / WIDTH * WIDTH + at % WIDTH / 4;
        EACH(k, 8) feature[k] = values_of(p, p->right, first + k % 4 * LANES + k / 4);
        for (Size row = 0, rows = p->rows; row < rows; row++) EACH(k, 8) strip[row][k] = feature[k][row];
        for (Size row = 0, rows = p->rows; row < rows; row++) memcpy(panel + row * BREADTH + at, strip[row], 8);
    }
}

INLINE void multiply_entries(const Entry *entry, const Entry *end, const int8_t *panel, int32_t products[BREADTH]) {
    Ints sums[2][4] = {0};
    for (const Bytes *rows = (const Bytes *)panel; entry < end; entry++) EACH(h, 2) {
        Shorts pairs[4];
        pair_up(rows[2 * entry->row[0] + h], rows[2 * entry->row[1] + h], pairs);
        EACH(k, 4) sums[h][k] = add_pairs(sums[h][k], pairs[k], (Shorts)(entry->value.paired + (Ints){0}));
    }
    EACH(h, 2) EACH(k, 4) ((Ints *)products)[4 * h + k] = sums[h][k];
}

KERNEL Status sparse_product(const Product *p) {
    const Size count = p->left.count - p->dense;
    if (!count) return DONE;
    Entry *entries = scratch(count * (p->rows / SPARSE_COST / 2 + 1) * sizeof *entries);
    Entry **ends = scratch((count + 1) * sizeof *ends);
    int8_t *panel = scratch(p->rows * BREADTH);
    const Status status = entries && ends && panel ? DONE : NO_MEMORY;
    if (status == DONE) ends[0] = entries;
    for (Size i = 0; status == DONE && i < count; i++)
        ends[i + 1] = list_entries(values_of(p, p->left, p->dense + i), p->rows, ends[i]);
    for (Size start = 0; status == DONE && start < p->right.count; start += BREADTH) {
        transpose_panel(p, start, panel);
        for (Size i = p->symmetric && start > p->dense ? start - p->dense : 0; i < count; i++) {
            int32_t sums[BREADTH];
            multiply_entries(ends[i], ends[i + 1], panel, sums);
            add_sums(p, p->dense + i, p->left.count, 1, start, BREADTH, sums);
        }
    }
    free(entries), free(ends), free(panel);
    return status;
}

/* Order the left features with the dense ones first, and each kind as in the block. */
INLINE void sort_out(Product *p, int32_t *sparse) {
    Size sparses = 0, saved = 0;
    p->dense = 0;
    for (int32_t i = 0; i < p->left.count; i++) {
        const int8_t *feature = p->left.block + i * p->stride;
        uint16_t present = 0;
        for (Size row = 0; row < p->rows; row++) present += feature[row] != 0;
        const Size saving = p->rows - SPARSE_COST * present;
        if (saving > 0) sparse[sparses++] = i, saved += saving;
        else p->left.index[p->dense++] = i;
    }
    memcpy(p->left.index + p->dense, sparse, sparses * sizeof *sparse);
    if (saved < SETUP_COST * p->rows || p->right.count < BREADTH) p->dense = p->left.count;
}

KERNEL Status curvature(const int8_t *left, Size lefts, const int8_t *right, Size rights, Size rows, int64_t *total) {
    int32_t *order = scratch((2 * lefts + rights) * sizeof *order);
    if (!order) return NO_MEMORY;
    Status status = DONE;
    for (int32_t j = 0; j < rights; j++) order[2 * lefts + j] = j;
    for (Size row = 0; status == DONE && row < rows; row += SPAN) {
        const int symmetric = left == right && lefts == rights;
        Product p = {
            .left = {left + row, order, lefts},
            .right = {right + row, symmetric ? order : order + 2 * lefts, rights},
            .rows = least(SPAN, rows - row),
            .stride = rows,
            .symmetric = symmetric,
            .total = total,
        };
        sort_out(&p, order + lefts);
        if ((status = dense_product(&p)) == DONE) status = sparse_product(&p);
    }
    free(order);
    return status;
}

KERNEL Status weighed_grams(Block block, const int16_t *roots, Size models, const int16_t *dither, int64_t *total) {
    int8_t *weighed = scratch(block.features * SPAN);
    Status status = weighed ? DONE : NO_MEMORY;
    for (Size row = 0; row < block.rows; row += SPAN)
        for (Size m = 0, rows = least(SPAN, block.rows - row); status == DONE && m < models; m++) {
            for (Size f = 0; f < block.features; f++)
                weigh(line_of(block, f) + row, 1, rows, roots + m * block.rows + row, dither + row, weighed + f * rows);
            status = curvature(weighed, block.features, weighed, block.features, rows, total + m * block.features * block.features);
        }
    free(weighed);
    return status;
}
