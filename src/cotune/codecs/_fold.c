/* A gradient's norm and sketch in one pass. fold.py states it in numpy.
 *
 * Both give the same bits on every processor: only single IEEE operations are used, in a fixed
 * order, so this must be built with -ffp-contract=off and without fast-math.
 */
#define Py_LIMITED_API 0x030B0000
#include <Python.h>
#include <stdint.h>
#include <string.h>

enum { LANES = 8, ROWS = 32, BLOCK = LANES * ROWS, FOLDED = 4 * BLOCK };

typedef float Floats __attribute__((vector_size(4 * LANES)));
typedef uint32_t Words __attribute__((vector_size(4 * LANES)));
typedef uint16_t __attribute__((aligned(1), may_alias)) Half;

#define INLINE static inline __attribute__((always_inline))
#define UNROLL _Pragma("GCC unroll 32")

#if defined(__x86_64__) && defined(__GLIBC__)
#define FOR_EACH_PROCESSOR __attribute__((target_clones("avx2", "default")))
#else
#define FOR_EACH_PROCESSOR
#endif

static const uint32_t SIGN = 0x80000000u;

INLINE Words random_signs(uint32_t seed, size_t block) {
    Words word = ((Words){0, 1, 2, 3, 4, 5, 6, 7} + (uint32_t)block * LANES) * 0x9E3779B1u + seed;
    word = (word ^ word >> 16) * 0x85EBCA6Bu;
    word = (word ^ word >> 13) * 0xC2B2AE35u;
    return word ^ word >> 16;
}

INLINE Floats flip(Floats row, Words signs, int index) {
    return (Floats)((Words)row ^ (signs << index & SIGN));
}

FOR_EACH_PROCESSOR
static void fold_blocks(const char *values, size_t count, size_t width, char *out, uint32_t seed) {
    Floats sums[2][FOLDED / LANES] = {0};
    for (size_t block = 0; block * BLOCK < count; block++) {
        const char *whole = values + block * BLOCK * width;
        size_t left = count - block * BLOCK, first = block * ROWS % (FOLDED / LANES);
        char padded[BLOCK * sizeof(float)];
        if (left < BLOCK)
            whole = memcpy(memset(padded, 0, sizeof padded), whole, left * width);
        else /* Shared memory has small pages, at whose ends the processor stops fetching ahead. */
            for (size_t at = 0; at < BLOCK * width; at += 64) __builtin_prefetch(whole + 4096 + at);
        uint32_t widened[BLOCK];
        if (width == 2) {
            for (int i = 0; i < BLOCK; i++) widened[i] = (uint32_t)((const Half *)whole)[i] << 16;
            whole = (const char *)widened;
        }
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
        size_t width = values.itemsize == 2 ? 2 : sizeof(float);
        fold_blocks(values.buf, values.len / width, width, out.buf, seed);
        Py_END_ALLOW_THREADS
    } else {
        PyErr_Format(PyExc_ValueError, "%zd bytes are not two rows of sums", out.len);
    }
    PyBuffer_Release(&values);
    PyBuffer_Release(&out);
    return valid ? Py_NewRef(Py_None) : NULL;
}

static PyMethodDef methods[] = {
    {"fold", fold, METH_VARARGS, "fold(values, out, seed)"},
    {NULL, NULL, 0, NULL},
};

static struct PyModuleDef definition = {
    .m_base = PyModuleDef_HEAD_INIT, .m_name = "_fold", .m_methods = methods};

PyMODINIT_FUNC PyInit__fold(void) { return PyModule_Create(&definition); }
