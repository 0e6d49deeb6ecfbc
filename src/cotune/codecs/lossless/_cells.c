/* Tells each bfloat16 by its distance from a guess. cells.py states the format in numpy. */
#define Py_LIMITED_API 0x030B0000
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>

enum { ZERO = 0, ESCAPE = 1, MIDDLE = 128, NEGATIVE_ZERO = 255, FARTHEST = 126, BIAS = 134 };
enum { VALUES, GUESSES, ROWS, COLUMNS, SYMBOLS, DEPTHS, RAW };
/* Values go through in runs, so that all but the handling of raw bits is vectorised. */
enum { RUN = 256 };

#define INLINE static inline __attribute__((always_inline))

#if defined(__x86_64__) && defined(__GLIBC__)
#define FOR_EACH_PROCESSOR __attribute__((target_clones("avx2", "default")))
#else
#define FOR_EACH_PROCESSOR
#endif

typedef struct {
    size_t height, width;
    uint16_t *values;
    const uint64_t *guesses;
    const int32_t *rows, *columns;
} Matrix;

/* The bytes that each has, and has used. */
typedef struct {
    uint8_t *symbols, *depths, *raw;
    size_t most_depths, most_raw, used_depths, used_raw;
} Sections;

INLINE int32_t least(int32_t a, int32_t b) { return a < b ? a : b; }
INLINE int32_t most(int32_t a, int32_t b) { return a > b ? a : b; }

INLINE void grid(Matrix m, size_t row, size_t first, int count, int32_t *step, int32_t *guessed) {
    const uint64_t *guesses = m.guesses + row * m.width + first;
    const int32_t *scales = m.columns + first, *twice = scales + m.width;
    int32_t row_scale = m.rows[row], row_twice = m.rows[m.height + row];
    for (int i = 0; i < count; i++) {
        int32_t top = (int32_t)(guesses[i] >> 32), field = top >> 20 & 2047;
        int32_t last_bit = field - 1030 + row_scale + scales[i];
        step[i] = most((row_twice + twice[i]) >> 1, last_bit);
        int32_t size = ((top >> 13 & 127) | 128) >> least(step[i] - last_bit, 8);
        /* The sign of a zero depends on the order in which its terms were added. */
        guessed[i] = field ? size ^ top >> 31 : 0;
    }
}

FOR_EACH_PROCESSOR
static void split_matrix(Matrix m, Sections *out) {
    uint8_t *restrict depths = out->depths, *restrict raw = out->raw;
    uint64_t held = 0, bits = 0;
    for (size_t row = 0; row < m.height; row++)
        for (size_t first = 0; first < m.width; first += RUN) {
            int count = m.width - first < RUN ? m.width - first : RUN;
            int32_t step[RUN], guessed[RUN], lengths[RUN + 2], lows[RUN + 2], depth[RUN];
            const uint16_t *restrict values = m.values + row * m.width + first;
            uint8_t *restrict symbols = out->symbols + row * m.width + first;
            grid(m, row, first, count, step, guessed);
            for (int i = 0; i < count; i++) {
                int32_t word = values[i], field = word >> 7 & 255, shift = step[i] + BIAS - field;
                int32_t size = 2 * ((word & 127) | 128) >> least(most(shift + 1, 0), 9);
                int32_t distance = (size ^ -(word >> 15)) - guessed[i], is_zero = !(word & 0x7FFF);
                int32_t fits = (field > 0) & (field < 255) & (shift >= -1) & (shift < 264) &
                               (abs(distance) <= FARTHEST);
                int32_t other = is_zero ? NEGATIVE_ZERO * (word >> 15) : ESCAPE;
                symbols[i] = fits ? distance + MIDDLE : other;
                lengths[i] = fits ? least(most(shift, 0), 7) : 16 * !is_zero;
                lows[i] = word & ((1 << lengths[i]) - 1);
                depth[i] = fits ? shift - 8 : -1;
            }
            for (int i = 0; i < count; i++) {
                *depths = depth[i];
                depths += depth[i] >= 0;
            }
            lengths[count] = lengths[count + 1] = lows[count] = lows[count + 1] = 0;
            for (int i = 0; i < count; i += 3) {
                for (int j = i; j < i + 3; j++) {
                    held |= (uint64_t)lows[j] << bits;
                    bits += lengths[j];
                }
                memcpy(raw, &held, sizeof held);
                raw += bits >> 3;
                held >>= bits & 56;
                bits &= 7;
            }
        }
    out->used_depths = depths - out->depths;
    out->used_raw = raw - out->raw + (bits > 0);
}

/* Past a section's end it reads zeros, and the caller sees that it used too much. */
FOR_EACH_PROCESSOR
static void join_matrix(Matrix m, Sections *in) {
    size_t deep = 0, bit = 0;
    for (size_t row = 0; row < m.height; row++)
        for (size_t first = 0; first < m.width; first += RUN) {
            int count = m.width - first < RUN ? m.width - first : RUN;
            int32_t step[RUN], cells[RUN], shifts[RUN], lengths[RUN], lows[RUN], depth[RUN];
            const uint8_t *restrict symbols = in->symbols + row * m.width + first;
            uint16_t *restrict values = m.values + row * m.width + first;
            grid(m, row, first, count, step, cells);
            for (int i = 0; i < count; i++) {
                int32_t symbol = symbols[i], fits = (symbol > ESCAPE) & (symbol < NEGATIVE_ZERO);
                int32_t cell = cells[i] += symbol - MIDDLE;
                /* A float's exponent counts the bits of a whole number. */
                union { float real; int32_t word; } size = {2 * (cell ^ cell >> 31) + 1};
                shifts[i] = 135 - (size.word >> 23);
                lengths[i] = fits ? least(most(shifts[i], 0), 7) : 16 * (symbol == ESCAPE);
                depth[i] = fits & (shifts[i] == 8);
            }
            uint8_t last_depths[RUN], last_raw[2 * RUN + 8];
            const uint8_t *depths = last_depths, *raw = last_raw;
            size_t byte = bit >> 3, at = bit & 7, taken = 0;
            if (deep > in->most_depths || byte > in->most_raw) goto end;
            if (in->most_depths - deep >= sizeof last_depths) depths = in->depths + deep;
            else memcpy(memset(last_depths, 0, RUN), in->depths + deep, in->most_depths - deep);
            if (in->most_raw - byte >= sizeof last_raw) raw = in->raw + byte;
            else memcpy(memset(last_raw, 0, sizeof last_raw), in->raw + byte, in->most_raw - byte);
            for (int i = 0; i < count; i++) {
                uint32_t word, is_deep = depth[i];
                memcpy(&word, raw + (at >> 3), sizeof word);
                lows[i] = word >> (at & 7);
                at += lengths[i];
                depth[i] = depths[taken] & -is_deep;
                taken += is_deep;
            }
            bit = 8 * byte + at;
            deep += taken;
            for (int i = 0; i < count; i++) {
                int32_t symbol = symbols[i], fits = (symbol > ESCAPE) & (symbol < NEGATIVE_ZERO);
                int32_t sign = cells[i] >> 31, low = lows[i] & ((1 << lengths[i]) - 1);
                int32_t mantissa = ((cells[i] ^ sign) << (shifts[i] + 1) >> 1 | low) & 127;
                int32_t field = (step[i] + BIAS - shifts[i] - depth[i]) & 255;
                int32_t other = low | (symbol == NEGATIVE_ZERO) << 15;
                values[i] = fits ? (sign & 0x8000) | field << 7 | mantissa : other;
            }
        }
end:
    in->used_depths = deep;
    in->used_raw = (bit + 7) >> 3;
}

static int read_matrix(const Py_buffer *given, Matrix *m) {
    size_t height = given[ROWS].len / 8, width = given[COLUMNS].len / 8, count;
    *m = (Matrix){height, width, given[VALUES].buf, given[GUESSES].buf, given[ROWS].buf,
                  given[COLUMNS].buf};
    if (!__builtin_mul_overflow(height, width, &count) && (size_t)given[VALUES].len / 2 == count &&
        (size_t)given[GUESSES].len / 8 == count)
        return 1;
    PyErr_SetString(PyExc_ValueError, "the values, guesses and scales are not of one matrix");
    return 0;
}

static PyObject *split(PyObject *Py_UNUSED(module), PyObject *args) {
    Py_buffer given[SYMBOLS];
    Matrix m;
    PyObject *result = NULL;
    if (!PyArg_ParseTuple(args, "y*y*y*y*", given, given + 1, given + 2, given + 3)) return NULL;
    if (read_matrix(given, &m)) {
        size_t count = m.height * m.width;
        uint8_t *room = malloc(4 * count + 16);
        if (room) {
            Sections out = {.symbols = room, .depths = room + count, .raw = room + 2 * count + 1};
            Py_BEGIN_ALLOW_THREADS
            split_matrix(m, &out);
            Py_END_ALLOW_THREADS
            result = Py_BuildValue("y#y#y#", out.symbols, count, out.depths, out.used_depths,
                                   out.raw, out.used_raw);
        } else {
            PyErr_NoMemory();
        }
        free(room);
    }
    for (int i = 0; i < SYMBOLS; i++) PyBuffer_Release(given + i);
    return result;
}

static PyObject *join(PyObject *Py_UNUSED(module), PyObject *args) {
    Py_buffer given[RAW + 1];
    Matrix m;
    PyObject *result = NULL;
    if (!PyArg_ParseTuple(args, "w*y*y*y*y*y*y*", given, given + 1, given + 2, given + 3,
                          given + SYMBOLS, given + DEPTHS, given + RAW))
        return NULL;
    if (read_matrix(given, &m)) {
        Sections in = {given[SYMBOLS].buf, given[DEPTHS].buf, given[RAW].buf,
                       given[DEPTHS].len,  given[RAW].len,    0, 0};
        int is_whole = (size_t)given[SYMBOLS].len == m.height * m.width;
        if (is_whole) {
            Py_BEGIN_ALLOW_THREADS
            join_matrix(m, &in);
            Py_END_ALLOW_THREADS
        }
        if (is_whole && in.used_depths <= in.most_depths && in.used_raw <= in.most_raw)
            result = Py_BuildValue("nn", in.used_depths, in.used_raw);
        else
            PyErr_SetString(PyExc_ValueError, "it ends too soon");
    }
    for (int i = 0; i <= RAW; i++) PyBuffer_Release(given + i);
    return result;
}

static PyMethodDef methods[] = {
    {"split", split, METH_VARARGS, "split(values, guesses, rows, columns)"},
    {"join", join, METH_VARARGS, "join(out, guesses, rows, columns, symbols, depths, raw)"},
    {NULL, NULL, 0, NULL},
};

static struct PyModuleDef definition = {
    .m_base = PyModuleDef_HEAD_INIT, .m_name = "_cells", .m_methods = methods};

PyMODINIT_FUNC PyInit__cells(void) { return PyModule_Create(&definition); }
