/* The kernels for any little-endian processor, in the compiler's own 16-byte vectors. */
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
    int32_t whole[WIDTH];
    int8_t bytes[WIDTH];
    EACH(j, 4) {
        Floats held = lesser(greater(v[j], all(-FULL_SCALE)), all(FULL_SCALE));
        *(Ints *)(whole + j * LANES) = (Ints)(held + 0x1.8p23f) & 0xff;
    }
    for (int i = 0; i < WIDTH; i++) bytes[i] = (int8_t)whole[i];
    return *(Bytes *)bytes;
}

INLINE Ints add_pairs(Ints sum, Shorts a, Shorts b) {
    Ints x = (Ints)a, y = (Ints)b;
    return sum + (x >> 16) * (y >> 16) + ((Ints)((Words)x << 16) >> 16) * ((Ints)((Words)y << 16) >> 16);
}

INLINE Shorts widened(const int8_t *at) {
    typedef int8_t Half __attribute__((vector_size(WIDTH / 2), aligned(1), may_alias));
    return __builtin_convertvector(*(const Half *)at, Shorts);
}

INLINE int32_t lane_sum(Ints v) { return v[0] + v[1] + v[2] + v[3]; }

#include "table.h"
