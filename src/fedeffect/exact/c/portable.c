/* The kernels for any little-endian processor, in the compiler's own 16-byte vectors. Three operations that
 * compilers do badly use the instructions that every x86-64 or 64-bit Arm processor has. */
#if defined(__x86_64__) && !defined(PLAIN_C)
#define SSE2
#include <emmintrin.h>
#elif defined(__aarch64__) && !defined(PLAIN_C)
#define NEON
#include <arm_neon.h>
#endif

#define KERNELS portable_kernels
#define TARGET
#define WIDTH 16
#define REGISTERS 16
#include "vectors.h"

INLINE Floats either(Ints first, Floats a, Floats b) { return (Floats)((first & (Ints)a) | (~first & (Ints)b)); }
INLINE Floats lesser(Floats a, Floats b) { return either(a < b, a, b); }
INLINE Floats greater(Floats a, Floats b) { return either(a > b, a, b); }
INLINE Floats add_exact_product(Floats sum, Floats a, Floats b) { return sum + a * b; }

/* A float of 2**23 or more is a whole number, so adding that much rounds to even. */
INLINE Floats fraction(Floats t) {
    Floats large = (Floats)(((Ints)t & INT32_MIN) | (Ints)all(0x1p23f));
    return (Floats)((magnitude(t) < 0x1p23f) & (Ints)(t - ((t + large) - large)));
}

INLINE Bytes rounded(const Floats v[4]) {
#if defined(SSE2)
    __m128i half[2], least = _mm_set1_epi16(-FULL_SCALE);
    EACH(h, 2) half[h] = _mm_packs_epi32(_mm_cvtps_epi32(v[2 * h]), _mm_cvtps_epi32(v[2 * h + 1]));
    return (Bytes)_mm_packs_epi16(_mm_max_epi16(half[0], least), _mm_max_epi16(half[1], least));
#elif defined(NEON)
    int16x8_t half[2];
    EACH(h, 2) half[h] = vqmovn_high_s32(vqmovn_s32(vcvtnq_s32_f32(v[2 * h])), vcvtnq_s32_f32(v[2 * h + 1]));
    return vmaxq_s8(vqmovn_high_s16(vqmovn_s16(half[0]), half[1]), vdupq_n_s8(-FULL_SCALE));
#else
    Bytes bytes;
    EACH(i, WIDTH) bytes[i] = (int8_t)rintf(fminf(fmaxf(v[i / LANES][i % LANES], -FULL_SCALE), FULL_SCALE));
    return bytes;
#endif
}

INLINE Ints add_pairs(Ints sum, Shorts a, Shorts b) {
#if defined(SSE2)
    return sum + (Ints)_mm_madd_epi16((__m128i)a, (__m128i)b);
#elif defined(NEON)
    return sum + vpaddq_s32(vmull_s16(vget_low_s16(a), vget_low_s16(b)), vmull_high_s16(a, b));
#else
    EACH(i, LANES) sum[i] += a[2 * i] * b[2 * i] + a[2 * i + 1] * b[2 * i + 1];
    return sum;
#endif
}

INLINE Shorts widened(const int8_t *at) {
#if defined(SSE2)
    return (Shorts)_mm_unpacklo_epi8(_mm_setzero_si128(), _mm_loadl_epi64((const void *)at)) >> 8;
#elif defined(NEON)
    return vmovl_s8(vld1_s8(at));
#else
    return (Shorts){at[0], at[1], at[2], at[3], at[4], at[5], at[6], at[7]};
#endif
}

INLINE Four lane_sums(const Ints v[4]) {
    Four sums = {0};
    EACH(i, LANES) sums += (Four){v[0][i], v[1][i], v[2][i], v[3][i]};
    return sums;
}

#include "table.h"
