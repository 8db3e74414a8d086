/* The kernels for x86-64 with AVX-512 and its byte dot products (VNNI). */
#ifdef __x86_64__
#include <immintrin.h>

#define KERNELS avx512_kernels
#define TARGET __attribute__((target("avx512f,avx512bw,avx512dq,avx512vl,avx512vnni")))
#define WIDTH 64
#define REGISTERS 32
#include "vectors.h"

INLINE Floats lesser(Floats a, Floats b) { return _mm512_min_ps(a, b); }
INLINE Floats greater(Floats a, Floats b) { return _mm512_max_ps(a, b); }

INLINE Shorts short_min(Shorts a, Shorts b) { return (Shorts)_mm512_min_epi16((__m512i)a, (__m512i)b); }
INLINE Shorts short_max(Shorts a, Shorts b) { return (Shorts)_mm512_max_epi16((__m512i)a, (__m512i)b); }
INLINE Shorts short_abs(Shorts a) { return (Shorts)_mm512_abs_epi16((__m512i)a); }
INLINE Shorts high_product(Shorts a, Shorts b) { return (Shorts)_mm512_mulhi_epi16((__m512i)a, (__m512i)b); }
INLINE Shorts times(Shorts a, Shorts b) { return (Shorts)_mm512_mulhrs_epi16((__m512i)a, (__m512i)b); }
INLINE Shorts unzipped(Ints first, Ints second) { return (Shorts)_mm512_packs_epi32((__m512i)first, (__m512i)second); }

INLINE Shorts zipped(Shorts a, Shorts b, int half) {
    return (Shorts)(half ? _mm512_unpackhi_epi16((__m512i)a, (__m512i)b) : _mm512_unpacklo_epi16((__m512i)a, (__m512i)b));
}

INLINE Bytes narrowed(Shorts a, Shorts b) {
    return (Bytes)_mm512_permutexvar_epi64(_mm512_setr_epi64(0, 2, 4, 6, 1, 3, 5, 7), _mm512_packs_epi16((__m512i)a, (__m512i)b));
}

/* Assembly, because GCC 12 copies the sum to another register around each of the intrinsics. */
INLINE Ints add_pairs(Ints sum, Shorts a, Shorts b) {
    __asm__("vpdpwssd %2, %1, %0" : "+v"(sum) : "v"(b), "vm"(a));
    return sum;
}

INLINE Ints add_quads(Ints sum, Bytes unsigned_a, Bytes b) {
    __asm__("vpdpbusd %2, %1, %0" : "+v"(sum) : "v"(unsigned_a), "v"(b));
    return sum;
}
#define HAS_QUADS

INLINE Shorts widened(const int8_t *at) { return (Shorts)_mm512_cvtepi8_epi16(_mm256_loadu_si256((void *)at)); }

INLINE Four lane_sums(const Ints sums[4]) {
    __m512i v[4], pair[2];
    EACH(j, 4) v[j] = (__m512i)sums[j];
    EACH(h, 2) pair[h] = _mm512_add_epi32(_mm512_unpacklo_epi32(v[2 * h], v[2 * h + 1]),
                                          _mm512_unpackhi_epi32(v[2 * h], v[2 * h + 1]));
    __m512i whole = _mm512_add_epi32(_mm512_unpacklo_epi64(pair[0], pair[1]), _mm512_unpackhi_epi64(pair[0], pair[1]));
    __m256i half = _mm256_add_epi32(_mm512_castsi512_si256(whole), _mm512_extracti64x4_epi64(whole, 1));
    return (Four)_mm_add_epi32(_mm256_castsi256_si128(half), _mm256_extracti128_si256(half, 1));
}

#define shuffle_window(from, order, to)                                                                       \
    _mm_storeu_si128((void *)(to), _mm_shuffle_epi8(_mm_loadu_si128((void *)(from)), _mm_loadu_si128((void *)(order))))

#include "table.h"
#endif
