/* The passes over a low-rank payload's thin factors. thin.py states and explains them in numpy.
 *
 * As in _native.c, both give the same bits on every processor. In numpy they are a hundred short
 * calls, and threads spend longer passing the interpreter's lock between those than on the work.
 */
#define Py_LIMITED_API 0x030B0000
#include <Python.h>
#include <math.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>

#if defined(__x86_64__) && defined(__GLIBC__)
#define FOR_EACH_PROCESSOR __attribute__((target_clones("avx2", "default")))
#else
#define FOR_EACH_PROCESSOR
#endif

enum { COLUMN_BITS = 11, SMALLEST_EXPONENT = -63, WEIGHT_BYTES = 2 };

/* `codes` has room for the entries, rounded up to eight. */
FOR_EACH_PROCESSOR
static void unpack_factors(const uint8_t *payload, const float *scales, float *out, size_t rank,
                           size_t width, int bits, uint8_t *codes) {
    size_t plane_bytes = (rank * width + 7) / 8;
    const uint8_t *planes = payload + WEIGHT_BYTES * rank;
    for (size_t i = 0; i < plane_bytes; i++) {
        uint64_t eight = 0;
        for (int plane = 0; plane < bits; plane++) {
            /* Each of the byte's bits moves to a byte of its own, the highest first. */
            uint64_t spread = planes[plane * plane_bytes + i] * 0x8040201008040201u;
            eight = 2 * eight + (spread >> 7 & 0x0101010101010101u);
        }
        memcpy(codes + 8 * i, &eight, sizeof eight);
    }
    float middle = ((1 << bits) - 1) * 0.5f;
    for (size_t k = 0; k < rank; k++) {
        uint32_t word = (uint32_t)payload[2 * k] << 16 | (uint32_t)payload[2 * k + 1] << 24;
        float weight;
        memcpy(&weight, &word, sizeof weight);
        float root = sqrtf(weight);
        for (size_t j = 0; j < width; j++)
            out[k * width + j] = (codes[k * width + j] - middle) * root * scales[j];
    }
}

/* `units` has room for one row. */
FOR_EACH_PROCESSOR
static void coarsen_columns(float *factors, size_t rank, size_t width, float *restrict units) {
    memset(units, 0, width * sizeof *units);
    for (float *row = factors; row < factors + rank * width; row += width)
        for (size_t j = 0; j < width; j++) units[j] += row[j] * row[j];
    for (size_t j = 0; j < width; j++) {
        int exponent = 0;
        if (isfinite(units[j])) frexpf(sqrtf(units[j]), &exponent);
        exponent -= COLUMN_BITS;
        units[j] = ldexpf(1, exponent < SMALLEST_EXPONENT ? SMALLEST_EXPONENT : exponent);
    }
    for (float *row = factors; row < factors + rank * width; row += width)
        for (size_t j = 0; j < width; j++) row[j] = rintf(row[j] / units[j]) * units[j];
}

FOR_EACH_PROCESSOR
static void add_energies(const float *factors, size_t rank, size_t width, size_t rows, double *out) {
    memset(out, 0, width * sizeof *out);
    for (const float *row = factors; row < factors + rank * width; row += width) {
        double left = 0, right = 0;
        for (size_t j = 0; j < rows; j++) left += (double)row[j] * row[j];
        for (size_t j = rows; j < width; j++) right += (double)row[j] * row[j];
        for (size_t j = 0; j < rows; j++) out[j] += (double)row[j] * row[j] * right;
        for (size_t j = rows; j < width; j++) out[j] += (double)row[j] * row[j] * left;
    }
}

static PyObject *ended(int valid, void *scratch, Py_buffer *buffers, int count) {
    while (count--) PyBuffer_Release(&buffers[count]);
    free(scratch);
    if (valid) return Py_NewRef(Py_None);
    return PyErr_Format(PyExc_ValueError, "the arrays do not fit the factors, or memory is short");
}

static PyObject *unpack(PyObject *Py_UNUSED(module), PyObject *args) {
    Py_buffer given[3], *payload = given, *scales = given + 1, *out = given + 2;
    int bits;
    if (!PyArg_ParseTuple(args, "y*y*w*i", payload, scales, out, &bits)) return NULL;
    size_t width = scales->len / sizeof(float), rank = width ? out->len / scales->len : 0;
    size_t plane_bytes = (rank * width + 7) / 8;
    uint8_t *codes = malloc(8 * plane_bytes + 1);
    int valid = codes && bits > 0 && bits <= 8
        && (size_t)payload->len == WEIGHT_BYTES * rank + bits * plane_bytes;
    Py_BEGIN_ALLOW_THREADS
    if (valid) unpack_factors(payload->buf, scales->buf, out->buf, rank, width, bits, codes);
    Py_END_ALLOW_THREADS
    return ended(valid, codes, given, 3);
}

static PyObject *coarsen(PyObject *Py_UNUSED(module), PyObject *args) {
    Py_buffer factors;
    Py_ssize_t width;
    if (!PyArg_ParseTuple(args, "w*n", &factors, &width)) return NULL;
    float *units = width > 0 && width <= factors.len ? malloc(width * sizeof(float)) : NULL;
    Py_BEGIN_ALLOW_THREADS
    if (units) coarsen_columns(factors.buf, factors.len / sizeof(float) / width, width, units);
    Py_END_ALLOW_THREADS
    return ended(units != NULL, units, &factors, 1);
}

static PyObject *energies(PyObject *Py_UNUSED(module), PyObject *args) {
    Py_buffer given[2], *factors = given, *out = given + 1;
    Py_ssize_t rows;
    if (!PyArg_ParseTuple(args, "y*nw*", factors, &rows, out)) return NULL;
    size_t width = out->len / sizeof(double), count = factors->len / sizeof(float);
    int valid = rows >= 0 && (size_t)rows < width;
    Py_BEGIN_ALLOW_THREADS
    if (valid) add_energies(factors->buf, count / width, width, rows, out->buf);
    Py_END_ALLOW_THREADS
    return ended(valid, NULL, given, 2);
}

static PyMethodDef methods[] = {
    {"unpack", unpack, METH_VARARGS, "unpack(payload, scales, out, bits)"},
    {"coarsen", coarsen, METH_VARARGS, "coarsen(factors, width)"},
    {"energies", energies, METH_VARARGS, "energies(factors, rows, out)"},
    {NULL, NULL, 0, NULL},
};

static struct PyModuleDef definition = {
    .m_base = PyModuleDef_HEAD_INIT, .m_name = "_thin", .m_methods = methods};

PyMODINIT_FUNC PyInit__thin(void) { return PyModule_Create(&definition); }
