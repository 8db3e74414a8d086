/* The kernels for x86-64 with AVX2 and FMA. */
#ifdef __x86_64__
#include <immintrin.h>

#define KERNELS avx2_kernels
#define TARGET __attribute__((target("avx2,fma")))
#define WIDTH 32
#define REGISTERS 16
#include "vectors.h"

INLINE Floats lesser(Floats a, Floats b) { return _mm256_min_ps(a, b); }
INLINE Floats greater(Floats a, Floats b) { return _mm256_max_ps(a, b); }
INLINE Floats fraction(Floats t) { return t - _mm256_round_ps(t, _MM_FROUND_TO_NEAREST_INT | _MM_FROUND_NO_EXC); }
INLINE Floats add_exact_product(Floats sum, Floats a, Floats b) { return _mm256_fmadd_ps(a, b, sum); }

INLINE Bytes rounded(const Floats v[4]) {
    __m256i low = _mm256_packs_epi32(_mm256_cvtps_epi32(v[0]), _mm256_cvtps_epi32(v[1]));
    __m256i high = _mm256_packs_epi32(_mm256_cvtps_epi32(v[2]), _mm256_cvtps_epi32(v[3]));
    __m256i order = _mm256_setr_epi32(0, 4, 1, 5, 2, 6, 3, 7);
    __m256i bytes = _mm256_permutevar8x32_epi32(_mm256_packs_epi16(low, high), order);
    return (Bytes)_mm256_max_epi8(bytes, _mm256_set1_epi8(-FULL_SCALE));
}

INLINE Ints add_pairs(Ints sum, Shorts a, Shorts b) { return sum + (Ints)_mm256_madd_epi16((__m256i)a, (__m256i)b); }
INLINE Shorts widened(const int8_t *at) { return (Shorts)_mm256_cvtepi8_epi16(_mm_loadu_si128((void *)at)); }

INLINE Four lane_sums(const Ints v[4]) {
    __m256i whole = _mm256_hadd_epi32(_mm256_hadd_epi32((__m256i)v[0], (__m256i)v[1]),
                                      _mm256_hadd_epi32((__m256i)v[2], (__m256i)v[3]));
    return (Four)_mm_add_epi32(_mm256_castsi256_si128(whole), _mm256_extracti128_si256(whole, 1));
}

#define shuffle_window(from, order, to)                                                                       \
    _mm_storeu_si128((void *)(to), _mm_shuffle_epi8(_mm_loadu_si128((void *)(from)), _mm_loadu_si128((void *)(order))))

#include "table.h"
#endif
