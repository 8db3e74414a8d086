/* What each instruction set provides. The NumPy code in exact/ defines the results, to the bit. */
#include <stddef.h>
#include <stdint.h>

typedef ptrdiff_t Size;

enum { BINS = 4096, CELLS = 64, CODE_LIMIT = 2047, BLANK = -32768 };
enum { NUMBER = 32768, INDICATOR = 512, WEIGHT_UNIT = 256, FULL_SCALE = 127, ONE = 32767, FACTORS = 5 };
enum { LINE, RAMP, SINUSOID, SIGMOID, BUMP, ABOVE, BELOW, SIGN };
enum { LAYER_ROWS = 64, LAYER_LANES = 16, MOMENTS = 18 };

typedef enum { DONE, NO_MEMORY, OUT_OF_RANGE } Status;

typedef struct {
    int16_t kind, low, high, whole, part, offset;
} Atom;

typedef struct {
    Size columns, mixes, directions, atom_count, features;
    const int32_t *covariate, *level;
    const int16_t *weights;
    const Atom *atoms;
    const int32_t *source, *factors;
    const int16_t *gain;
} FeatureMap;

/* A range of rows, whose covariates are `stride` apart. */
typedef struct {
    const int16_t *at;
    Size stride, rows;
} Codes;

/* What each of several regressions predicts, and how. */
typedef struct {
    const uint8_t *logistic;
    const double *shares;
    const float *labels;
    const uint8_t *known;
    const double (*table)[2];
    Size size;
} Labels;

/* A matrix in any layout: entry (i, k) is at[i * down + k * across]. */
typedef struct {
    const double *at;
    Size down, across;
} Strided;

/* A TableProducts, whose tables lie end to end. */
typedef struct {
    Size count, columns, features;
    const float *values;
    const int32_t (*shapes)[2], (*factors)[3];
    const float *scales;
    float longest;
} Tables;

/* Some of a block's features. The block may be a range of another's rows. */
typedef struct {
    const int8_t *at;
    const int64_t *places;
    Size stride, features, rows;
} Block;

/* A SparseFlags, whose columns take `size` bytes each. */
typedef struct {
    const int64_t *starts;
    const void *columns;
    Size rows, width;
    int size;
} Flags;

enum { CONSTANT, LOAD, STORE, SUM, BINCOUNT, LOOK_UP, EXP, LOG, SQRT, RINT, TRUNC, CEIL, ABSOLUTE,
       ADD, SUBTRACT, MULTIPLY, DIVIDE, MINIMUM, MAXIMUM, LESS, LESS_EQUAL, EQUAL, WHERE };

/* One step of a program, and one of its arrays. */
typedef struct {
    int32_t op, to, operands[3], array, line;
} Step;

typedef struct {
    char *at;
    Size lines, length, stride, size;
    char type;
    int is_fixed;
} Lines;

typedef struct {
    Status (*features)(const FeatureMap *, Codes, int8_t *block);
    Status (*predict_codes)(const FeatureMap *, Codes, const int16_t *coefficients, const double *units, Size models,
                            double *found);
    Status (*accumulate_codes)(const FeatureMap *, Codes, const int16_t *residuals, Size models, int64_t *total);
    Status (*regression_pass)(const FeatureMap *, Codes, const int16_t *coefficients, const double *units, Size models,
                              const Labels *, int64_t *loss, int64_t *score, double *predictor);
    Status (*predict)(Block, const int16_t *coefficients, const double *units, Size models, double *found);
    Status (*accumulate)(Block, const int16_t *residuals, Size models, int64_t *total);
    Status (*weighed_grams)(Block, const int16_t *roots, Size models, const int16_t *dither, int64_t *total);
    Status (*curvature)(const int8_t *left, Size lefts, const int8_t *right, Size rights, Size rows, int64_t *total);
    void (*weigh)(const int8_t *block, Size features, Size rows, const int16_t *weights, const int16_t *dither,
                  int8_t *weighed);
    Status (*histogram)(const int16_t *codes, const int32_t *covariate, const int8_t *block, Size features,
                        Size rows, const int16_t *residuals, const int16_t *weights, Size models,
                        int64_t *total);
    Status (*cell_sums)(const int8_t *block, Size features, Size rows, const int16_t *weights, Size models,
                        const int16_t *dither, const int8_t *steps, Size count, const uint8_t *strides, Size groups,
                        int32_t *total);
    void (*matmul)(Strided a, const double *b, Size m, Size k, Size n, double *product);
    Size (*cholesky)(Strided a, Size n, double *upper); /* the first pivot that is not positive, or n */
    void (*solve_lower)(Strided lower, Size n, Size m, double *x);
    Status (*total)(const double *x, const double *factors, Size outer, Size count, Size inner, double *sums);
    void (*polynomial)(const double *coefficients, Size terms, const double *x, Size count, double *values);
    void (*exponential)(const double *series, Size terms, const double ln2[2], const double *x, Size count,
                        double *values);
    void (*logarithm)(const double *series, Size terms, const double ln2[2], const double *x, Size count,
                      double *values);
    void (*logistic_errors)(const double (*table)[2], Size size, const double *predictor, const float *labels,
                            const uint8_t *known, Size count, double *errors);
    void (*encode)(const double (*lines)[3], Size pieces, const double *x, Size count, int16_t *codes);
    void (*take)(const char *values, Size columns, Size rows, const int64_t *chosen, Size count, char *taken, int size);
    void (*look_up)(const int16_t *table, Size size, const int16_t *codes, Size count, int16_t *found);
    void (*decode)(const uint8_t *places, const int16_t *tables, const int64_t (*plans)[5], Size columns,
                   const int32_t *rows, Size count, int32_t last, int16_t *codes);
    void (*spread_bits)(const uint8_t *bits, const int64_t (*plans)[2], Size columns, Size count, int16_t *codes);
    void (*take_bits)(const uint64_t *bits, Size columns, Size words, const uint64_t *chosen, uint64_t *taken, Size room);
    Size (*number_values)(const uint64_t *values, Size count, uint64_t *known, Size knowns, Size room, int64_t *counts,
                          uint16_t *places, uint16_t *slots);
    void (*pair_counts)(const uint64_t *bits, Size masks, Size words, int64_t *counts);
    void (*drawn_below)(const uint64_t *places, Size count, uint64_t salt, uint64_t bar, uint8_t *below);
    Status (*short_product)(const int16_t *left, Size lefts, const double *right, Size rights, Size rows, double *sums);
    Status (*short_gram)(const int16_t *values, Size count, Size rows, int64_t *sums);
    void (*layer_inputs)(const int8_t *features, Size stride, Size units, Size rows, const float *gains, float *inputs);
    void (*layer_forward)(const float *weights, Size units, Size inputs, const float *values, Size rows,
                          const float *mix, float *sums, float *curved);
    void (*layer_backward)(const float *weights, Size units, Size inputs, const float *errors, Size rows,
                           const float *mix, float *sums, float *pushes);
    void (*layer_products)(const float *left, Size lefts, const float *right, Size rights, Size rows, double *sums);
    void (*masked_sums)(const uint8_t *masks, Size count, const double *values, Size rows, uint64_t *sums);
    void (*moments)(const uint8_t *first, const uint8_t *treated, const double *members, const double *means,
                    const double *const own[3], const double *steps, Size rows, uint64_t *sums);
    Status (*binned_sums)(const int16_t *bins, const uint8_t *treated, const double *weights, const double *shares,
                          Size rows, const double *limits, Size size, const uint64_t *values, Size terms, uint64_t *sums);
    void (*exposures)(const uint8_t *treated, const double *weights, const double *times, Size rows, const double *table,
                      Size width, const int64_t *columns, const double *most, const double *starts, const double *spans,
                      const double *rates, const double *steps, Size intervals, uint64_t *sums, double *totals);
    Status (*table_products)(const Tables *, const int16_t *bins, Size rows, int16_t *values, float *lengths);
    Status (*flag_products)(Flags, int to_rows, const int64_t *values, Size functions, uint64_t *sums);
    Status (*evaluate)(const Step *, Size length, Size constants, Size room, const Lines *, Size rows);
} Kernels;

extern const Kernels avx512_kernels, avx2_kernels, portable_kernels;
