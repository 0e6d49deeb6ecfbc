/* All that differs between instruction sets: vectors of floats, and moving bytes under a mask. */
#if defined(__x86_64__)
#include <immintrin.h>
#endif

#if defined(__AVX512VBMI2__)
#define LANES 16
#elif defined(__AVX2__) && defined(__FMA__)
#define LANES 8
#else
#define LANES 4
#endif

#define INLINE static inline __attribute__((always_inline))
#define UNROLL _Pragma("GCC unroll 16")
#define MIN(a, b) ((a) < (b) ? (a) : (b))
#define MAX(a, b) ((a) > (b) ? (a) : (b))
#define CLAMP(a, low, high) MIN(MAX(a, low), high)

/* Rows of working arrays are padded to a multiple of `PAD`. Masks cover `SPAN` bytes. */
enum { PAD = 16, SPAN = 64 };

typedef Py_ssize_t Size;
typedef float Floats __attribute__((vector_size(4 * LANES), aligned(1), may_alias));
typedef int32_t Ints __attribute__((vector_size(4 * LANES), aligned(1), may_alias));
typedef uint32_t Words __attribute__((vector_size(4 * LANES), aligned(1), may_alias));

#define FLOATS(at) (*(Floats *)(at))
#define INTS(at) (*(Ints *)(at))

INLINE Size padded(Size count) { return (count + PAD - 1) & -PAD; }
INLINE Floats all(float value) { return value - (Floats){0}; }
INLINE Ints all_ints(int32_t value) { return value - (Ints){0}; }
INLINE Floats to_floats(Ints v) { return __builtin_convertvector(v, Floats); }
INLINE Floats only(Ints mask, Floats v) { return (Floats)(mask & (Ints)v); }
INLINE Floats magnitude(Floats v) { return (Floats)((Ints)v & INT32_MAX); }
INLINE Floats flipped(Floats v, Ints sign) { return (Floats)((Ints)v ^ sign); }
/* For sizes under 2^22. Ties go to the even number. */
INLINE Ints nearest(Floats v) { return (Ints)((Words)(v + 0x1.8p23f) - 0x4B400000); }

#if LANES == 16
INLINE __mmask16 first_lanes(Size count) { return (1u << count) - 1; }
INLINE Floats load_few(const void *at, Size n) { return _mm512_maskz_loadu_ps(first_lanes(n), at); }
INLINE void store_few(void *at, Floats v, Size n) { _mm512_mask_storeu_ps(at, first_lanes(n), v); }
INLINE Floats fused(Floats a, Floats b, Floats c) { return _mm512_fmadd_ps(a, b, c); }
INLINE Floats least(Floats a, Floats b) { return _mm512_min_ps(a, b); }
INLINE Floats most(Floats a, Floats b) { return _mm512_max_ps(a, b); }
INLINE Ints least_ints(Ints a, Ints b) { return (Ints)_mm512_min_epi32((__m512i)a, (__m512i)b); }
INLINE Ints most_ints(Ints a, Ints b) { return (Ints)_mm512_max_epi32((__m512i)a, (__m512i)b); }
INLINE int any(Ints v) { return _mm512_test_epi32_mask((__m512i)v, (__m512i)v) != 0; }
INLINE int any_positive(Ints v) { return _mm512_cmpgt_epi32_mask((__m512i)v, (__m512i){0}) != 0; }
INLINE float total(Floats v) { return _mm512_reduce_add_ps(v); }
INLINE int32_t largest(Ints v) { return _mm512_reduce_max_epi32((__m512i)v); }
INLINE Ints widen(const void *at) { return (Ints)_mm512_cvtepu8_epi32(_mm_loadu_si128(at)); }
INLINE void narrow(void *at, Ints v) { _mm_storeu_si128(at, _mm512_cvtepi32_epi8((__m512i)v)); }

INLINE uint64_t bytes_equal(const uint8_t *at, uint8_t to) {
    return _mm512_cmpeq_epi8_mask(_mm512_loadu_si512(at), _mm512_set1_epi8(to));
}

/* Moves the chosen bytes to the start of `to`, after which `SPAN` bytes in all may be spoilt. */
INLINE void compress(uint8_t *to, const uint8_t *from, uint64_t chosen) {
    _mm512_storeu_si512(to, _mm512_maskz_compress_epi8(chosen, _mm512_loadu_si512(from)));
}

INLINE void expand(uint8_t *to, const uint8_t *from, uint64_t chosen) {
    __m512i old = _mm512_loadu_si512(to);
    _mm512_storeu_si512(to, _mm512_mask_expand_epi8(old, chosen, _mm512_loadu_si512(from)));
}

INLINE void look_up(uint8_t *bytes, const uint8_t table[256]) {
    __m512i at = _mm512_loadu_si512(bytes), part[4];
    memcpy(part, table, sizeof part);
    __m512i low = _mm512_permutex2var_epi8(part[0], at, part[1]);
    __m512i high = _mm512_permutex2var_epi8(part[2], at, part[3]);
    _mm512_storeu_si512(bytes, _mm512_mask_blend_epi8(_mm512_movepi8_mask(at), low, high));
}
#else
#if LANES == 8
INLINE Floats fused(Floats a, Floats b, Floats c) { return _mm256_fmadd_ps(a, b, c); }
INLINE Floats least(Floats a, Floats b) { return _mm256_min_ps(a, b); }
INLINE Floats most(Floats a, Floats b) { return _mm256_max_ps(a, b); }
INLINE Ints least_ints(Ints a, Ints b) { return (Ints)_mm256_min_epi32((__m256i)a, (__m256i)b); }
INLINE Ints most_ints(Ints a, Ints b) { return (Ints)_mm256_max_epi32((__m256i)a, (__m256i)b); }
INLINE int any(Ints v) { return !_mm256_testz_si256((__m256i)v, (__m256i)v); }
INLINE Ints widen(const void *at) { return (Ints)_mm256_cvtepu8_epi32(_mm_loadl_epi64(at)); }

INLINE void narrow(void *at, Ints v) {
    __m256i low = (__m256i)(v & 255);
    __m128i words = _mm_packus_epi32(_mm256_castsi256_si128(low), _mm256_extracti128_si256(low, 1));
    _mm_storel_epi64(at, _mm_packus_epi16(words, words));
}

INLINE uint64_t bytes_equal(const uint8_t *at, uint8_t to) {
    __m256i low = _mm256_loadu_si256((void *)at), high = _mm256_loadu_si256((void *)(at + 32));
    return (uint32_t)_mm256_movemask_epi8(_mm256_cmpeq_epi8(low, _mm256_set1_epi8(to)))
           | (uint64_t)_mm256_movemask_epi8(_mm256_cmpeq_epi8(high, _mm256_set1_epi8(to))) << 32;
}
#else
INLINE Ints either(Ints mask, Ints a, Ints b) { return (mask & a) | (~mask & b); }
INLINE Floats fused(Floats a, Floats b, Floats c) { return a * b + c; }
INLINE Floats least(Floats a, Floats b) { return (Floats)either(a < b, (Ints)a, (Ints)b); }
INLINE Floats most(Floats a, Floats b) { return (Floats)either(a > b, (Ints)a, (Ints)b); }
INLINE Ints least_ints(Ints a, Ints b) { return either(a < b, a, b); }
INLINE Ints most_ints(Ints a, Ints b) { return either(a > b, a, b); }
INLINE int any(Ints v) { return (v[0] | v[1] | v[2] | v[3]) != 0; }
INLINE Ints widen(const uint8_t *at) { return (Ints){at[0], at[1], at[2], at[3]}; }

INLINE void narrow(uint8_t *at, Ints v) {
    for (int lane = 0; lane < LANES; lane++) at[lane] = v[lane];
}

INLINE uint64_t bytes_equal(const uint8_t *at, uint8_t to) {
    uint64_t found = 0, eight, low = 0x7F7F7F7F7F7F7F7Fu;
    for (int i = 0; i < SPAN; i += 8) {
        memcpy(&eight, at + i, sizeof eight);
        eight ^= to * 0x0101010101010101u;
        /* A top bit for each byte that is now zero, which the product gathers in its top byte. */
        found |= ~(((eight & low) + low) | eight | low) * 0x0002040810204081u >> 56 << i;
    }
    return found;
}
#endif

INLINE int any_positive(Ints v) { return any(v > 0); }

INLINE Floats load_few(const void *at, Size count) {
    float few[LANES] = {0};
    memcpy(few, at, 4 * count);
    return FLOATS(few);
}

INLINE void store_few(void *at, Floats v, Size count) { memcpy(at, &v, 4 * count); }

INLINE float total(Floats v) {
    float sum = 0;
    for (int lane = 0; lane < LANES; lane += 2) sum += v[lane] + v[lane + 1];
    return sum;
}

INLINE int32_t largest(Ints v) {
    int32_t found = v[0];
    for (int lane = 1; lane < LANES; lane++) found = MAX(found, v[lane]);
    return found;
}

INLINE void compress(uint8_t *to, const uint8_t *from, uint64_t chosen) {
    for (; chosen; chosen &= chosen - 1) *to++ = from[__builtin_ctzll(chosen)];
}

INLINE void expand(uint8_t *to, const uint8_t *from, uint64_t chosen) {
    for (; chosen; chosen &= chosen - 1) to[__builtin_ctzll(chosen)] = *from++;
}

INLINE void look_up(uint8_t *bytes, const uint8_t table[256]) {
    UNROLL for (int i = 0; i < SPAN; i++)((volatile uint8_t *)bytes)[i] = table[bytes[i]];
}
#endif

/* For the caller's arrays, which have no padding. `left` counts the values up to the row's end. */
INLINE Floats load(const void *at, Size left) {
    return __builtin_expect(left >= LANES, 1) ? FLOATS(at) : load_few(at, MAX(left, 0));
}

INLINE void store(void *at, Floats v, Size left) {
    if (__builtin_expect(left >= LANES, 1)) FLOATS(at) = v;
    else store_few(at, v, MAX(left, 0));
}

/* A row's passes take turns at waiting for memory and at computing, unless one fetches ahead. */
INLINE Size rows_ahead(Size columns) { return CLAMP(columns, 512, 8192); }
INLINE void fetch(const void *at) { __builtin_prefetch(at, 0, 2); }

/* A NaN becomes `-limit`. */
INLINE Floats within(Floats v, float limit) { return least(most(v, all(-limit)), all(limit)); }

INLINE Ints between(Ints v, int32_t low, int32_t high) {
    return least_ints(most_ints(v, all_ints(low)), all_ints(high));
}

/* Whether any of a vector's worth of bytes is not zero. */
INLINE int any_bytes(const uint8_t *at) {
    uint64_t low = 0, high = 0;
    memcpy(&low, at, MIN(LANES, 8));
    if (LANES > 8) memcpy(&high, at + 8, 8);
    return (low | high) != 0;
}

INLINE uint64_t first_bytes(Size count) { return count < SPAN ? (1ull << count) - 1 : ~0ull; }

/* A script may have told its threads to flush subnormal numbers, and another pod's may not. */
typedef enum { IEEE, FLUSHING } Arithmetic;

#if defined(__x86_64__)
INLINE uint64_t float_mode(void) { return _mm_getcsr(); }
INLINE void set_float_mode(uint64_t mode) { _mm_setcsr(mode); }
INLINE uint64_t mode_for(Arithmetic wanted) { return wanted == IEEE ? 0x1F80 : 0x9FC0; }
#elif defined(__aarch64__)
INLINE uint64_t float_mode(void) {
    uint64_t mode;
    __asm__ volatile("mrs %0, fpcr" : "=r"(mode));
    return mode;
}
INLINE void set_float_mode(uint64_t mode) {
    __asm__ volatile("msr fpcr, %0" ::"r"(mode) : "memory");
}
INLINE uint64_t mode_for(Arithmetic wanted) { return wanted == IEEE ? 0 : 1 << 24; }
#else
#error "on other processors the numpy statement serves"
#endif
