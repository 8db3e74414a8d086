/* The kernels are written once, and compiled for each path. */
#include "sums.h"

#include "curvature.h"
#include "feature_map.h"
#include "linalg.h"
#include "maths.h"

const Kernels KERNELS = {
    features, predict_codes, predict, accumulate, curvature, weigh, histogram,
    matmul, cholesky, solve_lower, total, polynomial, encode,
};
