/* Linear algebra in the order of linalg.py: each entry takes its products one by one, from the first to
 * the last, each rounded before it is added. Blocking changes only which entries are worked on together. */

/* A tile is four rows by BAND columns, which take half of the registers. REACH products are taken at a time, so that a
 * band of them fits the first-level cache. The recursions split at multiples of SMALL rows. */
enum { VECTORS = REGISTERS / 8, BAND = VECTORS * DOUBLES, REACH = 96, SMALL = 4 };

INLINE Strided from(Strided a, Size i, Size k) { return (Strided){a.at + i * a.down + k * a.across, a.down, a.across}; }

/* Subtract from `count` (at most four) rows of c the product of a and a packed band of b. */
INLINE void update_tile(double *c, Size stride, Size count, Size wide, Strided a, const double *band, Size depth,
                        const int vectors) {
    const double *row[4];
    double edge[4][BAND];
    Doubles sums[4][VECTORS];
    const int ragged = count < 4 || wide < vectors * DOUBLES;
    if (ragged) EACH(i, 4) {
        EACH(j, vectors) ((Doubles *)edge[i])[j] = (Doubles){0};
        if (i < count) memcpy(edge[i], c + i * stride, wide * sizeof *c);
    }
    EACH(i, 4) {
        row[i] = a.at + least(i, count - 1) * a.down;
        EACH(j, vectors) sums[i][j] = ((Doubles *)(ragged ? edge[i] : c + i * stride))[j];
    }
    for (Size k = 0; k < depth; k++) EACH(i, 4) EACH(j, vectors)
        sums[i][j] -= row[i][k * a.across] * ((const Doubles *)(band + k * BAND))[j];
    EACH(i, 4) EACH(j, vectors) ((Doubles *)(ragged ? edge[i] : c + i * stride))[j] = sums[i][j];
    for (Size i = 0; ragged && i < count; i++) memcpy(c + i * stride, edge[i], wide * sizeof *c);
}

/* c -= a (sign b), for a (m, k) and b (k, n). Rows of b and c are `stride` apart. With `upper`, entries
 * below c's diagonal may be left out. */
KERNEL void update(double *c, Strided a, const double *b, double sign, Size stride, Size m, Size k, Size n, int upper) {
    _Alignas(64) double band[REACH * BAND];
    for (Size first = 0; first < k; first += REACH)
        for (Size left = 0; left < n; left += BAND) {
            const Size depth = least(REACH, k - first), wide = least(BAND, n - left);
            if (wide < BAND) memset(band, 0, depth * BAND * sizeof *band);
            for (Size at = 0; at < depth; at++) {
                const double *line = b + (first + at) * stride + left;
                for (Size j = 0; j < BAND && left + 128 < n; j += 8) __builtin_prefetch(line + 96 + j, 0, 2);
                for (Size j = 0; j < wide; j++) band[at * BAND + j] = sign * line[j];
            }
            for (Size i = 0; i < (upper ? least(m, left + wide) : m); i += 4)
                EACH(more, VECTORS) if ((wide - 1) / DOUBLES == more)
                    update_tile(c + i * stride + left, stride, least(4, m - i), wide, from(a, i, first), band, depth,
                                more + 1);
        }
}

INLINE void subtract_multiple(double *restrict row, double factor, const double *restrict other, Size count) {
    for (Size j = 0; j < count; j++) row[j] -= factor * other[j];
}

INLINE void divide(double *row, double divisor, Size count) {
    for (Size j = 0; j < count; j++) row[j] /= divisor;
}

KERNEL void matmul(Strided a, const double *b, Size m, Size k, Size n, double *product) {
    update(product, a, b, -1, n, m, k, n, 0);
}

/* Finish the first `count` rows of the upper factor of a matrix with `n` columns. */
KERNEL Size factor_rows(double *upper, Size stride, Size count, Size n) {
    if (count > SMALL) {
        const Size half = round_up(count / 2, SMALL), done = factor_rows(upper, stride, half, n);
        if (done < half) return done;
        double *rest = upper + half * stride + half;
        update(rest, (Strided){upper + half, 1, stride}, upper + half, 1, stride, count - half, half, n - half, 1);
        return half + factor_rows(rest, stride, count - half, n - half);
    }
    for (Size k = 0; k < count; k++) {
        double *row = upper + k * stride;
        if (!(row[k] > 0)) return k;
        divide(row + k, sqrt(row[k]), n - k);
        for (Size i = k + 1; i < count; i++) subtract_multiple(upper + i * stride + i, row[i], row + i, n - i);
    }
    return count;
}

KERNEL Size cholesky(Strided a, Size n, double *upper) {
    for (Size top = 0; top < n; top += 8) { /* transposed by bands, so that whole cache lines are read */
        for (Size j = top; j < n; j++)
            if (top + 8 <= n) EACH(i, 8) upper[(top + i) * n + j] = *from(a, j, top + i).at;
            else for (Size i = top; i < n; i++) upper[i * n + j] = *from(a, j, i).at;
    }
    const Size done = factor_rows(upper, n, n, n);
    for (Size i = 0; i < n; i++) memset(upper + i * n, 0, i * sizeof *upper);
    return done;
}

KERNEL void solve_lower(Strided lower, Size n, Size m, double *x) {
    if (n > 4 * SMALL) {
        const Size half = round_up(n / 2, SMALL);
        solve_lower(lower, half, m, x);
        update(x + half * m, from(lower, half, 0), x, 1, m, n - half, half, m, 0);
        solve_lower(from(lower, half, half), n - half, m, x + half * m);
        return;
    }
    for (Size k = 0; k < n; k++) {
        divide(x + k * m, *from(lower, k, k).at, m);
        for (Size i = k + 1; i < n; i++) subtract_multiple(x + i * m, *from(lower, i, k).at, x + k * m, m);
    }
}
