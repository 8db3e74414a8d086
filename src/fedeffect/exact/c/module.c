/* The kernels' Python bindings. Every type, shape and index is checked here, so a kernel trusts its input. */
#define Py_LIMITED_API 0x030B0000
#include <Python.h>
#include <stdlib.h>
#include <string.h>

#include "kernels.h"

enum {
    INTERFACE = 27, /* native.py expects this number; raise both when a signature changes */
    MOST_ARRAYS = 18,
    LONG_CALL = 1 << 15, /* bytes of arguments, under which the GIL is kept; 512 KiB was slower, in journal/native-kernels.md */
};

static const Kernels *kernels = &portable_kernels;

typedef struct {
    Py_buffer array[MOST_ARRAYS];
    Size size[128]; /* by the letter that names an axis */
    Size result;
} Call;

#define ARRAY(i) (call->array[i].buf)
#define SIZE(letter) (call->size[letter])

static int has_type(const Py_buffer *array, char type) {
    const char *format = array->format ? array->format : "B";
    format += *format == '<'; /* as arrays that came from a message say */
    const char found = *format == 'l' ? (array->itemsize == 8 ? 'q' : 'i') : *format;
    return found == type && format[1] == 0 && (uintptr_t)array->buf % array->itemsize == 0;
}

/* `word` is a struct module's type code, a letter or a digit for each axis, and then perhaps "!" for an
 * array that is written or "~" for one in any layout. Axes with the same letter must be equally long. */
static int fits(Call *call, const Py_buffer *array, const char *word) {
    const int axes = (int)strcspn(word, "!~ ") - 1;
    const char mark = word[axes + 1];
    if (!has_type(array, *word) || array->ndim != axes || (mark == '!' && array->readonly)) return 0;
    for (int axis = 0; axis < axes; axis++) {
        const int letter = word[axis + 1];
        if (SIZE(letter) < 0) SIZE(letter) = letter <= '9' ? letter - '0' : array->shape[axis];
        if (SIZE(letter) != array->shape[axis] || array->strides[axis] % array->itemsize) return 0;
    }
    return mark == '~' || PyBuffer_IsContiguous(array, 'C');
}

static void raise_for(Status status) {
    if (status == NO_MEMORY) PyErr_NoMemory();
    if (status == OUT_OF_RANGE) PyErr_SetString(PyExc_IndexError, "an index or a code is out of range");
}

static PyObject *run(PyObject *arguments, const char *signature, Status (*body)(Call *)) {
    Call call = {.result = 0};
    memset(call.size, -1, sizeof call.size);
    Size held = 0, bytes = 0;
    for (const char *word = signature; *word; word += strcspn(word, " "), word += *word == ' ') {
        PyObject *argument = PyTuple_GetItem(arguments, held);
        if (!argument || PyObject_GetBuffer(argument, call.array + held, PyBUF_RECORDS_RO) < 0) break;
        bytes += call.array[held].len;
        if (!fits(&call, call.array + held++, word)) {
            PyErr_Format(PyExc_ValueError, "array %zd of \"%s\" has the wrong type, shape or layout", held, signature);
            break;
        }
    }
    if (!PyErr_Occurred()) {
        PyThreadState *thread = bytes < LONG_CALL ? NULL : PyEval_SaveThread();
        const Status status = body(&call);
        if (thread) PyEval_RestoreThread(thread);
        raise_for(status);
    }
    while (held) PyBuffer_Release(call.array + --held);
    return PyErr_Occurred() ? NULL : PyLong_FromSsize_t(call.result);
}

#define FUNCTION(name, signature)                                                                             \
    static Status name##_body(Call *call);                                                                    \
    static PyObject *py_##name(PyObject *module, PyObject *arguments) {                                       \
        return run(arguments, signature, name##_body);                                                        \
    }                                                                                                         \
    static Status name##_body(Call *call)

static int all_below(const int32_t *indices, Size count, Size limit) {
    int sound = 1;
    for (Size i = 0; i < count; i++) sound &= (indices[i] >= 0) & (indices[i] < limit);
    return sound;
}

#define MAP_AND_CODES "ic ic hdx ha6 ia if5 hf hvr~ "

static int read_map(Call *call, FeatureMap *map, Codes *codes) {
    *map = (FeatureMap){SIZE('c'), SIZE('x'), SIZE('d'), SIZE('a'), SIZE('f'), ARRAY(0), ARRAY(1), ARRAY(2),
                        ARRAY(3),  ARRAY(4),  ARRAY(5),  ARRAY(6)};
    *codes = (Codes){ARRAY(7), call->array[7].strides[0] / 2, SIZE('r')};
    int sound = map->mixes % 2 == 0 && map->mixes <= map->columns;
    for (Size i = 0; i < FACTORS * map->features; i++) sound &= (map->factors[i] >= -1) & (map->factors[i] < SIZE('a'));
    return sound && (SIZE('r') < 2 || call->array[7].strides[1] == 2) && all_below(map->covariate, map->columns, SIZE('v')) &&
           all_below(map->source, SIZE('a'), map->columns + map->directions);
}

FUNCTION(features, MAP_AND_CODES "bfr!") {
    FeatureMap map;
    Codes codes;
    return read_map(call, &map, &codes) ? kernels->features(&map, codes, ARRAY(8)) : OUT_OF_RANGE;
}

FUNCTION(predict_codes, MAP_AND_CODES "hmf dm dmr!") {
    FeatureMap map;
    Codes codes;
    if (!read_map(call, &map, &codes)) return OUT_OF_RANGE;
    return kernels->predict_codes(&map, codes, ARRAY(8), ARRAY(9), SIZE('m'), ARRAY(10));
}

FUNCTION(accumulate_codes, MAP_AND_CODES "hmr qmf!") {
    FeatureMap map;
    Codes codes;
    if (!read_map(call, &map, &codes)) return OUT_OF_RANGE;
    return kernels->accumulate_codes(&map, codes, ARRAY(8), SIZE('m'), ARRAY(9));
}

FUNCTION(regression_pass, MAP_AND_CODES "hmf dm ?m dm fmr ?mr dt2 qm! qmf! dmr!") {
    FeatureMap map;
    Codes codes;
    if (!read_map(call, &map, &codes) || !SIZE('t') || SIZE('t') > INT32_MAX) return OUT_OF_RANGE;
    const Labels given = {ARRAY(10), ARRAY(11), ARRAY(12), ARRAY(13), ARRAY(14), SIZE('t')};
    return kernels->regression_pass(&map, codes, ARRAY(8), ARRAY(9), SIZE('m'), &given, ARRAY(15), ARRAY(16), ARRAY(17));
}

static int places_below(const int64_t *places, Size count, Size limit) {
    int sound = 1;
    for (Size i = 0; i < count; i++) sound &= (uint64_t)places[i] < (uint64_t)limit;
    return sound;
}

#define BLOCK "bvr~ qf "

static int read_block(Call *call, Block *block) {
    *block = (Block){ARRAY(0), ARRAY(1), call->array->strides[0], SIZE('f'), SIZE('r')};
    return (SIZE('r') < 2 || !SIZE('v') || call->array->strides[1] == 1) && places_below(ARRAY(1), SIZE('f'), SIZE('v'));
}

FUNCTION(predict, BLOCK "hmf dm dmr!") {
    Block block;
    return read_block(call, &block) ? kernels->predict(block, ARRAY(2), ARRAY(3), SIZE('m'), ARRAY(4)) : OUT_OF_RANGE;
}

FUNCTION(accumulate, BLOCK "hmr qmf!") {
    Block block;
    return read_block(call, &block) ? kernels->accumulate(block, ARRAY(2), SIZE('m'), ARRAY(3)) : OUT_OF_RANGE;
}

FUNCTION(weighed_grams, BLOCK "hmr hr qmff!") {
    Block block;
    return read_block(call, &block) ? kernels->weighed_grams(block, ARRAY(2), SIZE('m'), ARRAY(3), ARRAY(4)) : OUT_OF_RANGE;
}

FUNCTION(curvature, "bfr bgr qfg!") {
    return kernels->curvature(ARRAY(0), SIZE('f'), ARRAY(1), SIZE('g'), SIZE('r'), ARRAY(2));
}

FUNCTION(weigh, "bfr hr hr bfr!") {
    kernels->weigh(ARRAY(0), SIZE('f'), SIZE('r'), ARRAY(1), ARRAY(2), ARRAY(3));
    return DONE;
}

FUNCTION(histogram, "hvr if bfr hmr hmr qfb2m!") {
    if (SIZE('b') != BINS || !all_below(ARRAY(1), SIZE('f'), SIZE('v'))) return OUT_OF_RANGE;
    return kernels->histogram(ARRAY(0), ARRAY(1), ARRAY(2), SIZE('f'), SIZE('r'), ARRAY(3), ARRAY(4), SIZE('m'), ARRAY(5));
}

FUNCTION(cell_sums, "bfr hmr hr bsr Bgs igcmf!") {
    if (SIZE('c') != CELLS) return OUT_OF_RANGE;
    return kernels->cell_sums(ARRAY(0), SIZE('f'), SIZE('r'), ARRAY(1), SIZE('m'), ARRAY(2), ARRAY(3), SIZE('s'), ARRAY(4),
                              SIZE('g'), ARRAY(5));
}

static Status take_any(Call *call) {
    const int64_t *chosen = ARRAY(1);
    if (!places_below(chosen, SIZE('k'), SIZE('r'))) return OUT_OF_RANGE;
    kernels->take(ARRAY(0), SIZE('v'), SIZE('r'), chosen, SIZE('k'), ARRAY(2), (int)call->array->itemsize);
    return DONE;
}

FUNCTION(take, "hvr qk hvk!") { return take_any(call); }

FUNCTION(take_bytes, "Bvr qk Bvk!") { return take_any(call); }

FUNCTION(look_up, "ht hn hn!") {
    if (!SIZE('t') || SIZE('t') > 1 << 16 || SIZE('t') & (SIZE('t') - 1)) return OUT_OF_RANGE;
    kernels->look_up(ARRAY(0), SIZE('t'), ARRAY(1), SIZE('n'), ARRAY(2));
    return DONE;
}

FUNCTION(decode, "Bp ht qc5 ik ho!") {
    const int64_t(*plans)[5] = ARRAY(2);
    const int32_t *rows = ARRAY(3);
    uint32_t last = 0;
    for (Size i = 0; i < SIZE('k'); i++) last = (uint32_t)rows[i] > last ? (uint32_t)rows[i] : last;
    if (!SIZE('k')) return DONE;
    for (Size c = 0; c < SIZE('c'); c++) {
        const int64_t start = plans[c][0], width = plans[c][1], table = plans[c][2], length = plans[c][3];
        if (last > INT32_MAX || (width != 1 && width != 2) || length < 256 || length > 1 << 16 || length & (length - 1) ||
            start < 0 || start > SIZE('p') - width * ((int64_t)last + 1) || table < 0 || table > SIZE('t') - length ||
            plans[c][4] < 0 || plans[c][4] > SIZE('o') - SIZE('k'))
            return OUT_OF_RANGE;
    }
    kernels->decode(ARRAY(0), ARRAY(1), plans, SIZE('c'), rows, SIZE('k'), (int32_t)last, ARRAY(4));
    return DONE;
}

FUNCTION(spread_bits, "Bb qc2 q1 ho!") {
    const int64_t(*plans)[2] = ARRAY(1), count = *(int64_t *)ARRAY(2);
    for (Size c = 0; c < SIZE('c'); c++)
        if (count < 0 || plans[c][0] < 0 || plans[c][0] > 8 * SIZE('b') - count || plans[c][1] < 0 ||
            plans[c][1] > SIZE('o') - count)
            return OUT_OF_RANGE;
    kernels->spread_bits(ARRAY(0), plans, SIZE('c'), count, ARRAY(3));
    return DONE;
}

FUNCTION(take_bits, "qcw qw qcr!") {
    const uint64_t *chosen = ARRAY(1);
    Size count = 0;
    for (Size w = 0; w < SIZE('w'); w++) count += __builtin_popcountll(chosen[w]);
    if (SIZE('r') < count / 64 + 2) return OUT_OF_RANGE;
    kernels->take_bits(ARRAY(0), SIZE('c'), SIZE('w'), chosen, ARRAY(2), SIZE('r'));
    return DONE;
}

FUNCTION(number_values, "qn q1 qv! qv! hn!") {
    const int64_t known = *(int64_t *)ARRAY(1);
    if (SIZE('v') > 1 << 15 || known < 0 || known > SIZE('v')) return OUT_OF_RANGE;
    uint16_t *slots = malloc(sizeof *slots << 16);
    if (!slots) return NO_MEMORY;
    call->result = kernels->number_values(ARRAY(0), SIZE('n'), ARRAY(2), known, SIZE('v'), ARRAY(3), ARRAY(4), slots);
    free(slots);
    return DONE;
}

FUNCTION(pair_counts, "qmw qmm!") {
    kernels->pair_counts(ARRAY(0), SIZE('m'), SIZE('w'), ARRAY(1));
    return DONE;
}

FUNCTION(drawn_below, "qn q2 ?n!") {
    const uint64_t *salt_and_bar = ARRAY(1);
    kernels->drawn_below(ARRAY(0), SIZE('n'), salt_and_bar[0], salt_and_bar[1], ARRAY(2));
    return DONE;
}

FUNCTION(short_product, "hfr dmr dfm!") {
    return kernels->short_product(ARRAY(0), SIZE('f'), ARRAY(1), SIZE('m'), SIZE('r'), ARRAY(2));
}

FUNCTION(short_gram, "hfr qff!") { return kernels->short_gram(ARRAY(0), SIZE('f'), SIZE('r'), ARRAY(1)); }

FUNCTION(layer_inputs, "bur~ fu1 fur!") {
    const Size *strides = call->array->strides;
    if (SIZE('r') > 1 && strides[1] != 1) return OUT_OF_RANGE;
    kernels->layer_inputs(ARRAY(0), strides[0], SIZE('u'), SIZE('r'), ARRAY(1), ARRAY(2));
    return DONE;
}

FUNCTION(layer_forward, "fuk fkr f2 fur! fur!") {
    if (SIZE('r') % LAYER_ROWS) return OUT_OF_RANGE;
    kernels->layer_forward(ARRAY(0), SIZE('u'), SIZE('k'), ARRAY(1), SIZE('r'), ARRAY(2), ARRAY(3), ARRAY(4));
    return DONE;
}

FUNCTION(layer_backward, "fuk fkr f2 fur! f2ul!") {
    if (SIZE('r') % LAYER_ROWS || SIZE('l') != LAYER_LANES) return OUT_OF_RANGE;
    kernels->layer_backward(ARRAY(0), SIZE('u'), SIZE('k'), ARRAY(1), SIZE('r'), ARRAY(2), ARRAY(3), ARRAY(4));
    return DONE;
}

FUNCTION(layer_products, "fur fkr duk!") {
    if (SIZE('r') % LAYER_ROWS) return OUT_OF_RANGE;
    kernels->layer_products(ARRAY(0), SIZE('u'), ARRAY(1), SIZE('k'), SIZE('r'), ARRAY(2));
    return DONE;
}

FUNCTION(masked_sums, "?mr dr qm!") {
    kernels->masked_sums(ARRAY(0), SIZE('m'), ARRAY(1), SIZE('r'), ARRAY(2));
    return DONE;
}

FUNCTION(moments, "?r ?r dr d2r dr dr dr d6 qs!") {
    if (SIZE('s') != MOMENTS) return OUT_OF_RANGE;
    const double *const own[3] = {ARRAY(4), ARRAY(5), ARRAY(6)};
    kernels->moments(ARRAY(0), ARRAY(1), ARRAY(2), ARRAY(3), own, ARRAY(7), SIZE('r'), ARRAY(8));
    return DONE;
}

static int bins_below(const uint16_t *bins, Size count, Size limit) {
    uint16_t highest = 0;
    for (Size i = 0; i < count; i++) highest = bins[i] > highest ? bins[i] : highest;
    return highest < limit && limit <= 1 << 15;
}

FUNCTION(binned_sums, "hr ?r d2r dr d2b qtb q22t!") {
    if (!bins_below(ARRAY(0), SIZE('r'), SIZE('b'))) return OUT_OF_RANGE;
    return kernels->binned_sums(ARRAY(0), ARRAY(1), ARRAY(2), ARRAY(3), SIZE('r'), ARRAY(4), SIZE('b'), ARRAY(5), SIZE('t'),
                                ARRAY(6));
}

FUNCTION(exposures, "?r dr dr dkw qr dr dk dk dk d2 q2k! dr!") {
    if (!places_below(ARRAY(4), SIZE('r'), SIZE('w'))) return OUT_OF_RANGE;
    kernels->exposures(ARRAY(0), ARRAY(1), ARRAY(2), SIZE('r'), ARRAY(3), SIZE('w'), ARRAY(4), ARRAY(5), ARRAY(6), ARRAY(7),
                       ARRAY(8), ARRAY(9), SIZE('k'), ARRAY(10), ARRAY(11));
    return DONE;
}

FUNCTION(table_products, "fv it2 if3 ff f1 htr hfr! fr!") {
    Tables tables = {SIZE('t'), 0, SIZE('f'), ARRAY(0), ARRAY(1), ARRAY(2), ARRAY(3), *(float *)ARRAY(4)};
    Size left = SIZE('v');
    for (Size t = 0; t < tables.count; t++) {
        const Size bins = tables.shapes[t][0], width = tables.shapes[t][1];
        left -= bins * width;
        tables.columns += width;
        if (width < 0 || left < 0 || !bins_below((uint16_t *)ARRAY(5) + t * SIZE('r'), SIZE('r'), bins)) return OUT_OF_RANGE;
    }
    if (!all_below(ARRAY(2), 3 * tables.features, tables.columns)) return OUT_OF_RANGE;
    return kernels->table_products(&tables, ARRAY(5), SIZE('r'), ARRAY(6), ARRAY(7));
}

/* One matrix of a stack. */
static double *layer(const Py_buffer *stack, Size at) { return (void *)((char *)stack->buf + at * stack->strides[0]); }

static Strided strided(const Py_buffer *stack, Size at) {
    return (Strided){layer(stack, at), stack->strides[1] / stack->itemsize, stack->strides[2] / stack->itemsize};
}

FUNCTION(matmul, "dsmk~ dskn dsmn!") {
    for (Size s = 0; s < SIZE('s'); s++)
        kernels->matmul(strided(call->array, s), layer(call->array + 1, s), SIZE('m'), SIZE('k'), SIZE('n'),
                        layer(call->array + 2, s));
    return DONE;
}

FUNCTION(two_sided, "dmm dmn dnn dmn! d1!") {
    const Size m = SIZE('m'), n = SIZE('n');
    double *half = calloc(m * n + 1, sizeof *half), *product = memset(ARRAY(3), 0, m * n * sizeof *product);
    if (!half) return NO_MEMORY;
    kernels->matmul((Strided){ARRAY(0), m, 1}, ARRAY(1), m, m, n, half);
    kernels->matmul((Strided){half, n, 1}, ARRAY(2), m, n, n, product);
    const Status status = kernels->total(product, half, 1, m * n, 1, ARRAY(4));
    free(half);
    return status;
}

FUNCTION(cholesky, "dsnn~ dsnn!") {
    call->result = SIZE('n');
    for (Size s = 0; s < SIZE('s'); s++) {
        const Size done = kernels->cholesky(strided(call->array, s), SIZE('n'), layer(call->array + 1, s));
        if (done < call->result) call->result = done;
    }
    return DONE;
}

FUNCTION(solve_lower, "dsnn~ dsnm!") {
    for (Size s = 0; s < SIZE('s'); s++)
        kernels->solve_lower(strided(call->array, s), SIZE('n'), SIZE('m'), layer(call->array + 1, s));
    return DONE;
}

FUNCTION(total, "doni doi!") { return kernels->total(ARRAY(0), NULL, SIZE('o'), SIZE('n'), SIZE('i'), ARRAY(1)); }

FUNCTION(matvec, "don dn do!") { return kernels->total(ARRAY(0), ARRAY(1), SIZE('o'), SIZE('n'), 1, ARRAY(2)); }

FUNCTION(polynomial, "dk dn dn!") {
    if (!SIZE('k')) return OUT_OF_RANGE;
    kernels->polynomial(ARRAY(0), SIZE('k'), ARRAY(1), SIZE('n'), ARRAY(2));
    return DONE;
}

FUNCTION(exponential, "dk d2 dn dn!") {
    if (!SIZE('k')) return OUT_OF_RANGE;
    kernels->exponential(ARRAY(0), SIZE('k'), ARRAY(1), ARRAY(2), SIZE('n'), ARRAY(3));
    return DONE;
}

FUNCTION(logarithm, "dk d2 dn dn!") {
    if (!SIZE('k')) return OUT_OF_RANGE;
    kernels->logarithm(ARRAY(0), SIZE('k'), ARRAY(1), ARRAY(2), SIZE('n'), ARRAY(3));
    return DONE;
}

FUNCTION(logistic_errors, "dt2 dmn fmn ?mn d3mn!") {
    if (!SIZE('t') || SIZE('t') > INT32_MAX) return OUT_OF_RANGE;
    kernels->logistic_errors(ARRAY(0), SIZE('t'), ARRAY(1), ARRAY(2), ARRAY(3), SIZE('m') * SIZE('n'), ARRAY(4));
    return DONE;
}

FUNCTION(encode, "dk3 dn hn!") {
    if (!SIZE('k')) return OUT_OF_RANGE;
    kernels->encode(ARRAY(0), SIZE('k'), ARRAY(1), SIZE('n'), ARRAY(2));
    return DONE;
}

#include "programs.h"
#include "sparse.h"
#include "blocks.h"
#include "events.h"

static const Kernels *path_named(const char *name) {
#ifdef __x86_64__
#define HAS __builtin_cpu_supports
    if (!strcmp(name, "avx512") && HAS("avx512bw") && HAS("avx512dq") && HAS("avx512vl") && HAS("avx512vnni"))
        return &avx512_kernels;
    if (!strcmp(name, "avx2") && HAS("avx2") && HAS("fma")) return &avx2_kernels;
#endif
    return strcmp(name, "portable") ? NULL : &portable_kernels;
}

/* Switch to the named path, if this processor can run it. */
static PyObject *py_use(PyObject *module, PyObject *arguments) {
    const char *name;
    if (!PyArg_ParseTuple(arguments, "s", &name)) return NULL;
    const Kernels *path = path_named(name);
    if (path) kernels = path;
    return PyBool_FromLong(path != NULL);
}

#define METHOD(name) {#name, py_##name, METH_VARARGS, NULL}

static PyMethodDef methods[] = {
    METHOD(pick_rows), METHOD(number_pairs), METHOD(take_ranges), METHOD(tally_sets),
    METHOD(seal_cells), METHOD(read_cells), METHOD(sort_keys), METHOD(find_cells), METHOD(find_pairs), METHOD(find_owners), METHOD(count_cells),
    METHOD(count_witnessed), METHOD(count_at_risk), METHOD(count_in_windows),
    METHOD(flag_row_sums), METHOD(flag_column_sums), METHOD(history_flags), METHOD(with_ancestors),
    METHOD(short_flag_row_sums), METHOD(short_flag_column_sums), METHOD(evaluate), METHOD(weighed_grams),
    METHOD(use),       METHOD(features), METHOD(predict_codes), METHOD(predict),    METHOD(accumulate),
    METHOD(curvature), METHOD(weigh),    METHOD(histogram),     METHOD(matmul),     METHOD(cholesky),
    METHOD(total),     METHOD(matvec),   METHOD(solve_lower),   METHOD(polynomial), METHOD(encode),
    METHOD(take),      METHOD(take_bytes), METHOD(look_up), METHOD(cell_sums),
    METHOD(short_product), METHOD(short_gram), METHOD(exponential), METHOD(logarithm), METHOD(logistic_errors),
    METHOD(decode),    METHOD(spread_bits), METHOD(take_bits), METHOD(number_values), METHOD(pair_counts),
    METHOD(layer_forward), METHOD(layer_backward), METHOD(layer_products), METHOD(accumulate_codes), METHOD(regression_pass),
    METHOD(masked_sums), METHOD(moments), METHOD(binned_sums), METHOD(exposures), METHOD(table_products),
    METHOD(layer_inputs), METHOD(two_sided), METHOD(drawn_below), {NULL},
};

PyMODINIT_FUNC PyInit__kernels(void) {
    static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_kernels", NULL, -1, methods};
    PyObject *module = PyModule_Create(&definition);
    if (module && PyModule_AddIntConstant(module, "INTERFACE", INTERFACE) < 0) Py_CLEAR(module);
    return module;
}
