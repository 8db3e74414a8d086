/* The kernels are written once, and compiled for each path. */
#include "sums.h"

#include "cells.h"
#include "curvature.h"
#include "maths.h"
#include "whole.h"

#include "feature_map.h"
#include "layers.h"
#include "linalg.h"
#include "regression.h"
#include "row_sums.h"
#include "rows.h"

#include "flags.h"
#include "fused.h"

const Kernels KERNELS = {
    features, predict_codes, accumulate_codes, regression_pass,
    predict, accumulate, weighed_grams, curvature, weigh, histogram, cell_sums,
    matmul, cholesky, solve_lower, total, polynomial, exponential, logarithm, logistic_errors, encode,
    take, look_up, decode, spread_bits, take_bits, number_values, pair_counts, drawn_below,
    short_product, short_gram,
    layer_inputs, layer_forward, layer_backward, layer_products,
    masked_sums, moments, binned_sums, exposures, table_products,
    flag_products, evaluate,
};
