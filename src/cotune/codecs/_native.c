/* The hot loops of the rungs from 16 bits to 1. reference.py states and explains them in numpy.
 *
 * Both give the same bits on every processor: only single IEEE operations are used, in a fixed
 * order, so this must be built with -ffp-contract=off and without fast-math.
 */
#define Py_LIMITED_API 0x030B0000
#include <Python.h>
#include <stdint.h>
#include <string.h>

#if __BYTE_ORDER__ != __ORDER_LITTLE_ENDIAN__
#error "payloads are little-endian"
#endif

enum { LANES = 8, ROWS = 32, BLOCK = LANES * ROWS, SCALE_BYTES = 2, FOLDED = 4 * BLOCK };

typedef float Floats __attribute__((vector_size(4 * LANES)));
typedef int32_t Ints __attribute__((vector_size(4 * LANES)));
typedef uint32_t Words __attribute__((vector_size(4 * LANES)));

#define INLINE static inline __attribute__((always_inline))
#define UNROLL _Pragma("GCC unroll 32")

#if defined(__x86_64__) && defined(__GLIBC__)
#define FOR_EACH_PROCESSOR __attribute__((target_clones("avx2", "default")))
#else
#define FOR_EACH_PROCESSOR
#endif

static const uint32_t SIGN = 0x80000000u, INFINITE = 0x7F800000u, QUIET_NAN = 0x7FC00000u;
static const float SMALLEST_MEAN = 1e-30f;

INLINE float steps_per_mean(int bits) {
    return bits == 1 ? 0.5f : bits == 2 ? 0.8013f : bits == 4 ? 2.3803f : 25.905f;
}

INLINE Words random_signs(uint32_t seed, size_t block) {
    Words word = ((Words){0, 1, 2, 3, 4, 5, 6, 7} + (uint32_t)block * LANES) * 0x9E3779B1u + seed;
    word = (word ^ word >> 16) * 0x85EBCA6Bu;
    word = (word ^ word >> 13) * 0xC2B2AE35u;
    return word ^ word >> 16;
}

INLINE Floats flip(Floats row, Words signs, int index) {
    return (Floats)((Words)row ^ (signs << index & SIGN));
}

#include "_lanes.h"

INLINE void hadamard(Floats rows[ROWS]) {
    UNROLL for (int i = 0; i < ROWS; i++) rows[i] = mix_lanes(rows[i]);
    UNROLL for (int gap = 1; gap < ROWS; gap *= 2) {
        UNROLL for (int i = 0; i < ROWS; i++) {
            if (i & gap) continue;
            Floats low = rows[i], high = rows[i + gap];
            rows[i] = low + high;
            rows[i + gap] = low - high;
        }
    }
}

INLINE float add_lanes(Floats v) {
    return ((v[0] + v[4]) + (v[2] + v[6])) + ((v[1] + v[5]) + (v[3] + v[7]));
}

INLINE Floats choose(Ints mask, Floats yes, Floats no) {
    return (Floats)((mask & (Ints)yes) | (~mask & (Ints)no));
}

INLINE uint16_t to_bfloat16(float value) {
    uint32_t word;
    memcpy(&word, &value, sizeof word);
    uint32_t nearest = word + 0x7FFF + (word >> 16 & 1);
    return ((word & ~SIGN) > INFINITE ? QUIET_NAN : nearest) >> 16;
}

INLINE float from_bfloat16(const char *source) {
    uint16_t half;
    memcpy(&half, source, sizeof half);
    uint32_t word = (uint32_t)half << 16;
    float value;
    memcpy(&value, &word, sizeof value);
    return value;
}

INLINE void encode_block(const char *values, char *payload, int bits, Words signs) {
    Floats rows[ROWS], magnitudes = {0}, squares = {0}, products = {0};
    UNROLL for (int i = 0; i < ROWS; i++) {
        memcpy(&rows[i], values + i * sizeof(Floats), sizeof(Floats));
        rows[i] = flip(rows[i], signs, i) * (1.0f / BLOCK);
    }
    hadamard(rows);
    UNROLL for (int i = 0; i < ROWS; i++) magnitudes += (Floats)((Words)rows[i] & ~SIGN);
    float mean = add_lanes(magnitudes) * (1.0f / BLOCK);
    if (!(mean >= SMALLEST_MEAN && mean < __builtin_inff())) {
        uint16_t scale = to_bfloat16(mean * 0.0f); /* zero, or NaN if a value is not finite */
        memset(payload, 0, bits * sizeof(Words));
        memcpy(payload + bits * sizeof(Words), &scale, SCALE_BYTES);
        return;
    }

    const Floats zero = {0}, top = zero + (float)((1 << bits) - 1);
    float steps_per_unit = steps_per_mean(bits) / mean;
    Words packed[8] = {{0}};
    UNROLL for (int i = 0; i < ROWS; i++) {
        Floats steps = rows[i] * steps_per_unit, shifted = steps + (float)(1 << (bits - 1));
        shifted = choose(shifted > zero, shifted, zero);
        Ints code = __builtin_convertvector(choose(shifted < top, shifted, top), Ints);
        packed[i * bits / 32] |= (Words)code << (i * bits % 32);
        squares += steps * steps;
        products += steps * (__builtin_convertvector(code, Floats) - top * 0.5f);
    }
    uint16_t scale = to_bfloat16(add_lanes(squares) / add_lanes(products) / steps_per_unit);
    memcpy(payload, packed, bits * sizeof(Words));
    memcpy(payload + bits * sizeof(Words), &scale, SCALE_BYTES);
}

INLINE void decode_block(const char *payload, char *out, int bits, Words signs, int sign) {
    float scale = from_bfloat16(payload + bits * sizeof(Words));
    if (sign < 0) scale = -scale;

    const uint32_t top = (1u << bits) - 1;
    Floats rows[ROWS];
    UNROLL for (int i = 0; i < ROWS; i++) {
        Words packed;
        memcpy(&packed, payload + i * bits / 32 * sizeof packed, sizeof packed);
        Ints code = (Ints)(packed >> (i * bits % 32) & top);
        rows[i] = __builtin_convertvector(code, Floats) - top * 0.5f;
    }
    hadamard(rows);
    UNROLL for (int i = 0; i < ROWS; i++) {
        Floats row = flip(rows[i], signs, i) * scale, before;
        if (sign) {
            memcpy(&before, out + i * sizeof row, sizeof row);
            row = before + row;
        }
        memcpy(out + i * sizeof row, &row, sizeof row);
    }
}

typedef struct {
    char *values;
    size_t count;
    char *payload;
    uint32_t seed;
    int decoding, sign;
} Work;

INLINE size_t block_bytes(int bits) { return bits * sizeof(Words) + SCALE_BYTES; }

INLINE void code_blocks(Work work, int bits) {
    for (size_t block = 0; block * BLOCK < work.count; block++) {
        char *values = work.values + block * BLOCK * sizeof(float);
        char *payload = work.payload + block * block_bytes(bits);
        size_t left = work.count - block * BLOCK;
        char padded[BLOCK * sizeof(float)], *whole = values;
        if (left < BLOCK) {
            whole = memset(padded, 0, sizeof padded);
            memcpy(padded, values, left * sizeof(float));
        }
        Words signs = random_signs(work.seed, block);
        if (work.decoding) decode_block(payload, whole, bits, signs, work.sign);
        else encode_block(whole, payload, bits, signs);
        if (work.decoding && left < BLOCK) memcpy(values, padded, left * sizeof(float));
    }
}

INLINE void code_bfloat16(Work work) {
    float *values = (float *)work.values, sign = work.sign;
    if (!work.decoding) {
        for (size_t i = 0; i < work.count; i++) {
            uint16_t half = to_bfloat16(values[i]);
            memcpy(work.payload + 2 * i, &half, sizeof half);
        }
    } else if (work.sign) {
        for (size_t i = 0; i < work.count; i++)
            values[i] += sign * from_bfloat16(work.payload + 2 * i);
    } else {
        for (size_t i = 0; i < work.count; i++) values[i] = from_bfloat16(work.payload + 2 * i);
    }
}

/* One copy of the loops for each width, so that shifts and masks are constants. */
FOR_EACH_PROCESSOR static void code(Work work, int bits) {
    if (bits == 1) code_blocks(work, 1);
    else if (bits == 2) code_blocks(work, 2);
    else if (bits == 4) code_blocks(work, 4);
    else if (bits == 8) code_blocks(work, 8);
    else code_bfloat16(work);
}

FOR_EACH_PROCESSOR
static void fold_blocks(const char *values, size_t count, char *out, uint32_t seed) {
    Floats sums[2][FOLDED / LANES] = {0};
    for (size_t block = 0; block * BLOCK < count; block++) {
        const char *whole = values + block * BLOCK * sizeof(float);
        size_t left = count - block * BLOCK, first = block * ROWS % (FOLDED / LANES);
        char padded[BLOCK * sizeof(float)];
        if (left < BLOCK)
            whole = memcpy(memset(padded, 0, sizeof padded), whole, left * sizeof(float));
        Words signs = random_signs(seed, block);
        UNROLL for (int i = 0; i < ROWS; i++) {
            Floats row;
            memcpy(&row, whole + i * sizeof row, sizeof row);
            sums[0][first + i] += row * row;
            sums[1][first + i] += flip(row, signs, i);
        }
    }
    memcpy(out, sums, sizeof sums);
}

static PyObject *fold(PyObject *Py_UNUSED(module), PyObject *args) {
    Py_buffer values, out;
    uint32_t seed;
    if (!PyArg_ParseTuple(args, "y*w*I", &values, &out, &seed)) return NULL;
    int valid = out.len == 2 * FOLDED * sizeof(float);
    if (valid) {
        Py_BEGIN_ALLOW_THREADS
        fold_blocks(values.buf, values.len / sizeof(float), out.buf, seed);
        Py_END_ALLOW_THREADS
    } else {
        PyErr_Format(PyExc_ValueError, "%zd bytes are not two rows of sums", out.len);
    }
    PyBuffer_Release(&values);
    PyBuffer_Release(&out);
    return valid ? Py_NewRef(Py_None) : NULL;
}

static PyObject *run(Py_buffer *values, Py_buffer *payload, int bits, Work work) {
    work.values = values->buf;
    work.count = values->len / sizeof(float);
    work.payload = payload->buf;
    size_t blocks = (work.count + BLOCK - 1) / BLOCK;
    int valid = (bits == 1 || bits == 2 || bits == 4 || bits == 8 || bits == 16)
        && (size_t)payload->len == (bits == 16 ? 2 * work.count : blocks * block_bytes(bits));
    if (valid) {
        Py_BEGIN_ALLOW_THREADS
        code(work, bits);
        Py_END_ALLOW_THREADS
    } else {
        PyErr_Format(PyExc_ValueError, "%zd bytes do not hold %zu values at %d bits",
                     payload->len, work.count, bits);
    }
    PyBuffer_Release(values);
    PyBuffer_Release(payload);
    return valid ? Py_NewRef(Py_None) : NULL;
}

static PyObject *encode(PyObject *Py_UNUSED(module), PyObject *args) {
    Py_buffer values, payload;
    int bits;
    Work work = {.decoding = 0};
    if (!PyArg_ParseTuple(args, "y*w*iI", &values, &payload, &bits, &work.seed)) return NULL;
    return run(&values, &payload, bits, work);
}

static PyObject *decode(PyObject *Py_UNUSED(module), PyObject *args) {
    Py_buffer values, payload;
    int bits;
    Work work = {.decoding = 1};
    if (!PyArg_ParseTuple(args, "y*w*iIi", &payload, &values, &bits, &work.seed, &work.sign))
        return NULL;
    return run(&values, &payload, bits, work);
}

static PyMethodDef methods[] = {
    {"encode", encode, METH_VARARGS, "encode(values, payload, bits, seed)"},
    {"decode", decode, METH_VARARGS, "decode(payload, out, bits, seed, sign)"},
    {"fold", fold, METH_VARARGS, "fold(values, out, seed)"},
    {NULL, NULL, 0, NULL},
};

static struct PyModuleDef definition = {
    .m_base = PyModuleDef_HEAD_INIT, .m_name = "_native", .m_methods = methods};

PyMODINIT_FUNC PyInit__native(void) { return PyModule_Create(&definition); }
