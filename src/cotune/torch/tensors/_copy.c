/* Copies many runs of bytes in one call. journal/sharded-update.md has what that gains. */
#define Py_LIMITED_API 0x030B0000
#include <Python.h>
#include <stdint.h>
#include <string.h>
#ifdef __SSE2__
#include <emmintrin.h>
#endif

enum { LINE = 64, PAGE = 4096, PAGES_AT_ONCE = 4 };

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

static PyMethodDef methods[] = {
    {"copy_runs", copy_runs, METH_VARARGS, "copy_runs(table, past_cache)"},
    {NULL, NULL, 0, NULL},
};

static struct PyModuleDef definition = {
    .m_base = PyModuleDef_HEAD_INIT, .m_name = "_copy", .m_methods = methods};

PyMODINIT_FUNC PyInit__copy(void) { return PyModule_Create(&definition); }
