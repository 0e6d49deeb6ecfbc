/* Describes, copies or scales many tensors in one call. journal/sharded-update.md and
 * journal/small-step.md have what that gains. */
#define Py_LIMITED_API 0x030B0000
#include <Python.h>
#include <stdint.h>
#include <string.h>
#ifdef __SSE2__
#include <emmintrin.h>
#endif

#define INLINE static inline __attribute__((always_inline))
#if defined(__x86_64__) && defined(__GLIBC__) && __GNUC__ >= 12
#define FOR_EACH_PROCESSOR __attribute__((target_clones("arch=x86-64-v4", "avx2", "default")))
#else
#define FOR_EACH_PROCESSOR
#endif

enum { LINE = 64, PAGE = 4096, PAGES_AT_ONCE = 4, BLOCK = 64, BLOCKS_IN_FP32 = 256 };

typedef struct { int64_t target, source, size; } Run;

/* An ordinary store first reads the line that it fills. These go straight to memory. */
static void copy_past_cache(char *target, const char *source, size_t size) {
#ifdef __SSE2__
    const size_t stretch = PAGES_AT_ONCE * PAGE, head = -(uintptr_t)target % LINE;
    if (size >= head + stretch) {
        memcpy(target, source, head);
        target += head, source += head, size -= head;
        /* The processor fetches ahead within each page, so several pages keep more reads going. */
        for (; size >= stretch; target += stretch, source += stretch, size -= stretch)
            for (size_t line = 0; line < PAGE; line += LINE)
                for (size_t at = line; at < stretch; at += PAGE) {
                    __builtin_prefetch(source + at + stretch, 0, 2);
                    for (int part = 0; part < 4; part++)
                        _mm_stream_si128((__m128i *)(target + at) + part,
                                         _mm_loadu_si128((const __m128i *)(source + at) + part));
                }
        _mm_sfence();
    }
#endif
    memcpy(target, source, size);
}

static PyObject *copy_runs(PyObject *Py_UNUSED(module), PyObject *args) {
    Py_buffer table;
    int past_cache;
    if (!PyArg_ParseTuple(args, "y*p", &table, &past_cache)) return NULL;
    const Run *first = table.buf, *end = first + table.len / sizeof(Run);
    Py_BEGIN_ALLOW_THREADS
    for (const Run *run = first; run < end; run++) {
        char *target = (char *)(intptr_t)run->target, *source = (char *)(intptr_t)run->source;
        if (!run->size) continue;
        if (past_cache) copy_past_cache(target, source, run->size);
        else memcpy(target, source, run->size);
    }
    Py_END_ALLOW_THREADS
    PyBuffer_Release(&table);
    Py_RETURN_NONE;
}

typedef struct { int64_t target, source, addend, count; } Scaled;
typedef struct { float factor; int source_width, target_width, past_cache; } Way;
typedef union { float value; uint32_t word; } Float;

INLINE uint16_t halved(float value) {
    uint32_t word = (Float){value}.word, nearest = word + 0x7FFF + (word >> 16 & 1);
    return (value != value ? 0x7FC00000u : nearest) >> 16;
}

INLINE void store(char *target, const void *block, size_t size, int past_cache) {
#ifdef __SSE2__
    if (past_cache) {
        for (size_t part = 0; part < size / 16; part++)
            _mm_stream_si128((__m128i *)target + part, _mm_loadu_si128((__m128i *)block + part));
        return;
    }
#endif
    memcpy(target, block, size);
}

INLINE void scale_block(Scaled run, Way way, size_t at, size_t count, float squares[BLOCK]) {
    float values[BLOCK];
    uint16_t halves[BLOCK];
    const char *source = (char *)(intptr_t)run.source + at * way.source_width;
    char *target = (char *)(intptr_t)run.target + at * way.target_width;
    for (int line = 0; line < BLOCK * way.source_width; line += LINE)
        __builtin_prefetch(source + PAGE + line, 0, 2);
    if (way.source_width == 4)
        for (size_t i = 0; i < count; i++) values[i] = way.factor * ((const float *)source)[i];
    else
        for (size_t i = 0; i < count; i++)
            values[i] = way.factor * (Float){.word = (uint32_t)((uint16_t *)source)[i] << 16}.value;
    if (run.addend)
        for (size_t i = 0; i < count; i++) values[i] += ((float *)(intptr_t)run.addend)[at + i];
    for (size_t i = 0; i < count; i++) squares[i] += values[i] * values[i];
    if (way.target_width == 4) return store(target, values, 4 * count, way.past_cache);
    for (size_t i = 0; i < count; i++) halves[i] = halved(values[i]);
    store(target, halves, 2 * count, way.past_cache);
}

/* Returns the sum of the results' squares. */
FOR_EACH_PROCESSOR static double scale_run(Scaled run, Way way) {
    size_t count = run.count, at = -(uintptr_t)run.target % LINE / way.target_width;
    Way at_edge = {way.factor, way.source_width, way.target_width, 0};
    float squares[BLOCK] = {0};
    double sum = 0;
    scale_block(run, at_edge, 0, at = at < count ? at : count, squares);
    for (size_t blocks = 1; at + BLOCK <= count; at += BLOCK, blocks++) {
        scale_block(run, way, at, BLOCK, squares);
        if (blocks % BLOCKS_IN_FP32 == 0)
            for (int i = 0; i < BLOCK; i++) sum += squares[i], squares[i] = 0;
    }
    scale_block(run, at_edge, at, count - at, squares);
    for (int i = 0; i < BLOCK; i++) sum += squares[i];
    return sum;
}

/* As much of DLPack 1's tensor and exchange table as is needed to look at a tensor. */
typedef struct {
    char *data;
    int32_t device, device_number, dimensions;
    uint8_t code, bits;
    uint16_t lanes;
    int64_t *shape, *strides;
    uint64_t offset;
} Tensor;
typedef struct {
    uint32_t major, minor;
    void *others[4];
    int (*view)(void *, Tensor *);
} Exchange;
enum { CPU = 1, FLOAT = 2, BFLOAT = 4 };

/* `width` is 0 unless it is fp32 or bf16, and flat on the host. `form` hashes all but its place. */
typedef struct { int64_t address, count, width, form; } Row;

static Row row_of(const Tensor *tensor) {
    Row row = {(intptr_t)tensor->data + tensor->offset, 1, 0, 0};
    uint64_t form = tensor->device << 16 | tensor->code << 8 | tensor->bits;
    int is_flat = tensor->device == CPU;
    for (int at = tensor->dimensions; at--; row.count *= tensor->shape[at]) {
        is_flat &= tensor->shape[at] == 1 || tensor->strides[at] == row.count;
        for (int part = 0; part < 2; part++) {
            form = (form + 1 + (part ? tensor->strides : tensor->shape)[at]) * 0x9E3779B97F4A7C15u;
            form ^= form >> 29;
        }
    }
    int is_float = tensor->code == (tensor->bits == 32 ? FLOAT : tensor->bits == 16 ? BFLOAT : -1);
    row.width = is_float && (is_flat || !row.count) ? tensor->bits / 8 : 0, row.form = form;
    return row;
}

static PyObject *describe(PyObject *Py_UNUSED(module), PyObject *args) {
    PyObject *capsule, *plain, *parameter, *tensors;
    if (!PyArg_ParseTuple(args, "O(OO)O!", &capsule, &plain, &parameter, &PyList_Type, &tensors))
        return NULL;
    const Exchange *exchange = PyCapsule_GetPointer(capsule, "dlpack_exchange_api");
    if (!exchange) return NULL;
    if (exchange->major != 1 || !exchange->view) Py_RETURN_NONE;
    Py_ssize_t count = PyList_Size(tensors);
    PyObject *rows = PyBytes_FromStringAndSize(NULL, count * sizeof(Row));
    for (Py_ssize_t at = 0; rows && at < count; at++) {
        PyObject *each = PyList_GetItem(tensors, at), *type = (PyObject *)Py_TYPE(each);
        Tensor tensor;
        if ((type != plain && type != parameter) || exchange->view(each, &tensor)) {
            PyErr_Clear();
            Py_DECREF(rows);
            Py_RETURN_NONE;
        }
        ((Row *)PyBytes_AsString(rows))[at] = row_of(&tensor);
    }
    return rows;
}

static PyObject *scale_runs(PyObject *Py_UNUSED(module), PyObject *args) {
    PyObject *target_rows, *source_rows;
    float factor;
    int adds, past_cache;
    if (!PyArg_ParseTuple(args, "SSfpp", &target_rows, &source_rows, &factor, &adds, &past_cache))
        return NULL;
    const Row *to = (Row *)PyBytes_AsString(target_rows), *of = (Row *)PyBytes_AsString(source_rows);
    size_t runs = PyBytes_Size(target_rows) / sizeof(Row);
    int fits = PyBytes_Size(source_rows) == PyBytes_Size(target_rows);
    for (size_t at = 0; fits && at < runs; at++)
        fits = of[at].width && to[at].width >= (adds ? 4 : 2) && of[at].count == to[at].count
            && (!to[at].count || (of[at].address && to[at].address));
    if (!fits) Py_RETURN_NONE;
    PyObject *result = PyBytes_FromStringAndSize(NULL, runs * sizeof(double));
    if (!result) return NULL;
    double *squares = (double *)PyBytes_AsString(result);
    Py_BEGIN_ALLOW_THREADS
    for (size_t at = 0; at < runs; at++)
        squares[at] = scale_run(
            (Scaled){to[at].address, of[at].address, adds ? to[at].address : 0, to[at].count},
            (Way){factor, of[at].width, to[at].width, past_cache});
#ifdef __SSE2__
    _mm_sfence();
#endif
    Py_END_ALLOW_THREADS
    return result;
}

static PyMethodDef methods[] = {
    {"copy_runs", copy_runs, METH_VARARGS, "copy_runs(table, past_cache)"},
    {"describe", describe, METH_VARARGS, "describe(exchange, types, tensors)"},
    {"scale_runs", scale_runs, METH_VARARGS, "scale_runs(to, of, factor, adds, past_cache)"},
    {NULL, NULL, 0, NULL},
};

static struct PyModuleDef definition = {
    .m_base = PyModuleDef_HEAD_INIT, .m_name = "_copy", .m_methods = methods};

PyMODINIT_FUNC PyInit__copy(void) { return PyModule_Create(&definition); }
