/* A block as rows of lanes, and all that depends on how wide a row is. No result does. */
#define UNROLL _Pragma("GCC unroll 16")
#define EACH_ROW UNROLL for (int i = 0; i < ROWS; i++)

#ifdef WIDE
#include <immintrin.h>
#define FOR_EACH_PROCESSOR __attribute__((target("avx512f,avx512dq,avx512bw")))
#define INLINE static inline __attribute__((always_inline)) FOR_EACH_PROCESSOR
typedef uint16_t Row;
#else
#if defined(__x86_64__) && defined(__GLIBC__)
#define FOR_EACH_PROCESSOR __attribute__((target_clones("avx2", "default")))
#else
#define FOR_EACH_PROCESSOR
#endif
#define INLINE static inline __attribute__((always_inline))
typedef uint8_t Row;
#endif

enum { BLOCK = 128, LANES = 8 * sizeof(Row), ROWS = BLOCK / LANES };
typedef float Floats __attribute__((vector_size(4 * LANES), aligned(4), may_alias));
typedef int32_t Ints __attribute__((vector_size(4 * LANES)));
/* A bit for each value of a block. */
typedef union __attribute__((packed, may_alias)) {
    Row rows[ROWS];
    uint8_t bytes[16];
    uint32_t words[4];
    uint64_t halves[2];
} Bits;

INLINE void mix_rows(Floats rows[ROWS]) {
    UNROLL for (int gap = 1; gap < ROWS; gap *= 2) EACH_ROW {
        if (i & gap) continue;
        Floats low = rows[i], high = rows[i + gap];
        rows[i] = low + high;
        rows[i + gap] = low - high;
    }
}

#ifdef WIDE

INLINE Floats flipped(Floats v, Row where) {
    return _mm512_mask_xor_ps(v, where, v, _mm512_set1_ps(-0.0f));
}

INLINE Floats wiped(Floats v, Row where) { return _mm512_mask_mov_ps(v, where, (Floats){0}); }

/* These products are exact, so fusing them changes nothing. */
INLINE Floats mix_lanes(Floats v) {
    Floats one = _mm512_set1_ps(1);
    v = _mm512_fmadd_ps(v, flipped(one, 0xAAAA), _mm512_permute_ps(v, 0xB1));
    v = _mm512_fmadd_ps(v, flipped(one, 0xCCCC), _mm512_permute_ps(v, 0x4E));
    v = _mm512_fmadd_ps(v, flipped(one, 0xF0F0), _mm512_shuffle_f32x4(v, v, 0xB1));
    return _mm512_fmadd_ps(v, flipped(one, 0xFF00), _mm512_shuffle_f32x4(v, v, 0x4E));
}

INLINE __m512i mix_bytes(__m512i v, __m512i partners, uint64_t upper) {
    return _mm512_mask_sub_epi8(_mm512_add_epi8(partners, v), upper, partners, v);
}

/* Half of each result fits in a byte, so the whole block fits in two registers. */
INLINE void transform_signs(Bits signs, Bits flips, float scale, Floats out[ROWS]) {
    __m512i v[2], pairs = _mm512_set4_epi32(0x0E0F0C0D, 0x0A0B0809, 0x06070405, 0x02030001);
    UNROLL for (int i = 0; i < 2; i++) {
        v[i] = _mm512_movm_epi8(signs.halves[i]);
        v[i] = mix_bytes(v[i], _mm512_shuffle_epi8(v[i], pairs), 0xAAAAAAAAAAAAAAAA);
        v[i] = mix_bytes(v[i], _mm512_rol_epi32(v[i], 16), 0xCCCCCCCCCCCCCCCC);
        v[i] = mix_bytes(v[i], _mm512_rol_epi64(v[i], 32), 0xF0F0F0F0F0F0F0F0);
        v[i] = mix_bytes(v[i], _mm512_shuffle_epi32(v[i], 0x4E), 0xFF00FF00FF00FF00);
        v[i] = mix_bytes(v[i], _mm512_shuffle_i32x4(v[i], v[i], 0xB1), 0xFFFF0000FFFF0000);
        v[i] = mix_bytes(v[i], _mm512_shuffle_i32x4(v[i], v[i], 0x4E), 0xFFFFFFFF00000000);
    }
    /* A sign is 1/2 more than its 0 or -1, and all those halves land on the first value. */
    __m512i low = _mm512_add_epi8(_mm512_add_epi8(v[0], v[1]), (__m512i){BLOCK / 2});
    __m512i high = _mm512_sub_epi8(v[0], v[1]), zero = {0};
    union { __m512i halves[2]; __m128i rows[ROWS]; } bytes = {{
        _mm512_mask_sub_epi8(low, flips.halves[0], zero, low),
        _mm512_mask_sub_epi8(high, flips.halves[1], zero, high),
    }};
    EACH_ROW out[i] = _mm512_cvtepi32_ps(_mm512_cvtepi8_epi32(bytes.rows[i])) * (2 * scale);
}

INLINE float add_lanes(Floats v) {
    v += _mm512_shuffle_f32x4(v, v, 0x4E);
    v += _mm512_shuffle_f32x4(v, v, 0xB1);
    v += _mm512_permute_ps(v, 0x4E);
    return v[0] + v[1];
}

#define RETURN_WHERE(rows, relation) \
    Bits bits; \
    EACH_ROW bits.rows[i] = _mm512_cmp_ps_mask(rows[i], (Floats){0}, relation); \
    return bits
INLINE Bits zeros_in(const Floats rows[ROWS]) { RETURN_WHERE(rows, _CMP_EQ_OQ); }
INLINE Bits negatives_in(const Floats rows[ROWS]) { RETURN_WHERE(rows, _CMP_LT_OQ); }

INLINE int has_zero(const Floats rows[ROWS]) {
    Row live = 0xFFFF;
    EACH_ROW live &= _mm512_cmp_ps_mask(rows[i], (Floats){0}, _CMP_NEQ_UQ);
    return live != 0xFFFF;
}

static int prepare_rows(void) {
    return __builtin_cpu_supports("avx512dq") && __builtin_cpu_supports("avx512bw");
}

#else

/* For each byte: its bits as 1 or -1, and their transform. */
static Floats UNITS[256] __attribute__((aligned(64))), MIXED[256] __attribute__((aligned(64)));

INLINE Floats flipped(Floats v, Row where) { return v * UNITS[where]; }
INLINE Floats wiped(Floats v, Row where) { return (Floats)((Ints)v & (UNITS[where] > 0)); }

#include "../_lanes.h"

INLINE void transform_signs(Bits signs, Bits flips, float scale, Floats out[ROWS]) {
    EACH_ROW out[i] = MIXED[signs.rows[i]];
    mix_rows(out);
    EACH_ROW out[i] = flipped(out[i], flips.rows[i]) * scale;
}

INLINE float add_lanes(Floats v) {
    v += (Floats){v[4], v[5], v[6], v[7], v[0], v[1], v[2], v[3]};
    v += (Floats){v[2], v[3], v[0], v[1], v[6], v[7], v[4], v[5]};
    return v[0] + v[1];
}

INLINE uint32_t or_lanes(Ints v) {
    v |= (Ints){v[4], v[5], v[6], v[7], v[0], v[1], v[2], v[3]};
    v |= (Ints){v[2], v[3], v[0], v[1], v[6], v[7], v[4], v[5]};
    return v[0] | v[1];
}

#define RETURN_WHERE(rows, relation) \
    Bits bits; \
    Ints set[4] = {0}, places = {1, 2, 4, 8, 16, 32, 64, 128}; \
    EACH_ROW set[i / 4] |= (rows[i] relation 0) & places << 8 * (i % 4); \
    UNROLL for (int word = 0; word < 4; word++) bits.words[word] = or_lanes(set[word]); \
    return bits
INLINE Bits zeros_in(const Floats rows[ROWS]) { RETURN_WHERE(rows, ==); }
INLINE Bits negatives_in(const Floats rows[ROWS]) { RETURN_WHERE(rows, <); }

INLINE int has_zero(const Floats rows[ROWS]) {
    Ints some = {0};
    EACH_ROW some |= rows[i] == 0;
    return or_lanes(some) != 0;
}

static int prepare_rows(void) {
    for (int byte = 0; byte < 256; byte++) {
        for (int lane = 0; lane < LANES; lane++) UNITS[byte][lane] = byte >> lane & 1 ? -1 : 1;
        MIXED[byte] = mix_lanes(UNITS[byte]);
    }
    return 1;
}

#endif
