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

/* A pod's sum, on values in bfloat16. pairs.py states the format. */
enum { RUN = 64, ZEROS = 0, WHOLE = 255, OCTAVES = 15, LARGEST_ROUNDED = 0x7F70 };

INLINE size_t run_bytes(uint8_t head) { return head == ZEROS ? 0 : head == WHOLE ? 2 * RUN : RUN; }

INLINE uint16_t rounded(uint16_t magnitude) {
    return (uint16_t)(magnitude + 7 + (magnitude >> 4 & 1)) >> 4;
}

INLINE uint8_t squeeze_run(const uint16_t *restrict halves, uint8_t *restrict body, int exact) {
    uint16_t most = 0, least = 0xFFFF; /* The least is one under that of those that are not zero. */
    for (int i = 0; i < RUN; i++) {
        uint16_t magnitude = halves[i] & 0x7FFF, under = magnitude - 1;
        most = magnitude > most ? magnitude : most;
        least = under < least ? under : least;
    }
    if (!most) return ZEROS;
    int head = rounded(most) >> 3, base = 8 * (head - OCTAVES);
    if (exact || most > LARGEST_ROUNDED || base < 8 || rounded(least + 1) <= base) {
        memcpy(body, halves, 2 * RUN);
        return WHOLE;
    }
    for (int i = 0; i < RUN; i++) {
        uint16_t magnitude = halves[i] & 0x7FFF;
        body[i] = (magnitude ? rounded(magnitude) - (uint16_t)base : 0) | (halves[i] >> 8 & 0x80);
    }
    return head;
}

FOR_EACH_PROCESSOR
static size_t squeeze_runs(const char *halves, size_t count, uint8_t *payload, int exact) {
    size_t runs = (count + RUN - 1) / RUN, size = runs;
    for (size_t run = 0; run < runs; run++) {
        uint16_t padded[RUN];
        const void *whole = halves + 2 * RUN * run;
        if (count - run * RUN < RUN)
            whole = memcpy(memset(padded, 0, sizeof padded), whole, 2 * (count % RUN));
        size += run_bytes(payload[run] = squeeze_run(whole, payload + size, exact));
    }
    return size;
}

typedef struct {
    Py_buffer buffer;
    const uint8_t *heads; /* NULL unless it is squeezed */
    const char *body;
} Term;

INLINE void add_run(float *restrict sums, uint8_t head, const char *restrict body) {
    if (head == WHOLE) {
        for (int i = 0; i < RUN; i++) sums[i] += from_bfloat16(body + 2 * i);
    } else if (head != ZEROS) {
        uint16_t halves[RUN], base = 8 * (head - OCTAVES);
        for (int i = 0; i < RUN; i++) {
            uint16_t byte = (uint8_t)body[i], code = byte & 0x7F;
            halves[i] = (code ? (uint16_t)(code + base) << 4 : 0) | (byte & 0x80) << 8;
        }
        for (int i = 0; i < RUN; i++) sums[i] += from_bfloat16((char *)&halves[i]);
    }
}

/* One pass over each term, a stretch at a time, whose sums stay in the cache. */
FOR_EACH_PROCESSOR static void add_terms(Term *terms, Py_ssize_t count, char *out, size_t values) {
    for (size_t start = 0; start < values; start += FOLDED) {
        size_t length = values - start < FOLDED ? values - start : FOLDED;
        float sums[FOLDED] = {0};
        for (Term *term = terms; term < terms + count; term++) {
            char *halves = (char *)term->buffer.buf + 2 * start;
            if (!term->heads)
                code_bfloat16((Work){(char *)sums, length, halves, .decoding = 1, .sign = 1});
            for (size_t at = 0; term->heads && at < length; at += RUN) {
                add_run(sums + at, *term->heads, term->body);
                term->body += run_bytes(*term->heads++);
            }
        }
        code_bfloat16((Work){(char *)sums, length, out + 2 * start, .decoding = 0});
    }
}

static int holds(Term *term, size_t values) {
    size_t length = term->buffer.len, runs = (values + RUN - 1) / RUN, size = runs;
    if (length == 2 * values) return 1;
    if (length < runs) return 0;
    term->heads = term->buffer.buf;
    term->body = (char *)term->heads + runs;
    for (size_t run = 0; run < runs; run++) size += run_bytes(term->heads[run]);
    return size == length;
}

static PyObject *add_pairs(PyObject *Py_UNUSED(module), PyObject *args) {
    PyObject *list;
    Py_buffer out;
    if (!PyArg_ParseTuple(args, "O!w*", &PyList_Type, &list, &out)) return NULL;
    Py_ssize_t count = PyList_Size(list), held = 0;
    Term *terms = PyMem_Calloc(count, sizeof *terms);
    if (!terms) PyErr_NoMemory();
    while (!PyErr_Occurred() && held < count) {
        if (PyObject_GetBuffer(PyList_GetItem(list, held), &terms[held].buffer, PyBUF_SIMPLE)) break;
        if (!holds(&terms[held++], out.len / 2))
            PyErr_Format(PyExc_ValueError, "a term does not hold %zd values", out.len / 2);
    }
    if (!PyErr_Occurred()) {
        Py_BEGIN_ALLOW_THREADS
        add_terms(terms, count, out.buf, out.len / 2);
        Py_END_ALLOW_THREADS
    }
    while (held) PyBuffer_Release(&terms[--held].buffer);
    PyMem_Free(terms);
    PyBuffer_Release(&out);
    return PyErr_Occurred() ? NULL : Py_NewRef(Py_None);
}

static PyObject *squeeze(PyObject *Py_UNUSED(module), PyObject *args) {
    Py_buffer pairs, payload;
    int exact;
    if (!PyArg_ParseTuple(args, "y*w*p", &pairs, &payload, &exact)) return NULL;
    size_t count = pairs.len / 2, size = 0;
    if ((size_t)payload.len >= (count + RUN - 1) / RUN * (1 + 2 * RUN)) {
        Py_BEGIN_ALLOW_THREADS
        size = squeeze_runs(pairs.buf, count, payload.buf, exact);
        Py_END_ALLOW_THREADS
    } else {
        PyErr_Format(PyExc_ValueError, "%zd bytes may not hold %zu values", payload.len, count);
    }
    PyBuffer_Release(&pairs);
    PyBuffer_Release(&payload);
    return PyErr_Occurred() ? NULL : PyLong_FromSize_t(size);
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
    {"add_pairs", add_pairs, METH_VARARGS, "add_pairs(terms, out)"},
    {"squeeze", squeeze, METH_VARARGS, "squeeze(pairs, payload, exact)"},
    {"fold", fold, METH_VARARGS, "fold(values, out, seed)"},
    {NULL, NULL, 0, NULL},
};

static struct PyModuleDef definition = {
    .m_base = PyModuleDef_HEAD_INIT, .m_name = "_native", .m_methods = methods};

PyMODINIT_FUNC PyInit__native(void) { return PyModule_Create(&definition); }
