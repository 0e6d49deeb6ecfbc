/* The loops of a pod's sum. sums.py states the format, and defines them in numpy. */
#define Py_LIMITED_API 0x030B0000
#include <Python.h>
#include <stdint.h>
#include <string.h>
#ifdef __SSE2__
#include <emmintrin.h>
#endif

#if __BYTE_ORDER__ != __ORDER_LITTLE_ENDIAN__
#error "payloads are little-endian"
#endif

#define INLINE static inline __attribute__((always_inline))
#if defined(__x86_64__) && defined(__GLIBC__) && __GNUC__ >= 12
#define FOR_EACH_PROCESSOR __attribute__((target_clones("arch=x86-64-v4", "avx2", "default")))
#elif defined(__x86_64__) && defined(__GLIBC__)
#define FOR_EACH_PROCESSOR __attribute__((target_clones("avx2", "default")))
#else
#define FOR_EACH_PROCESSOR
#endif

enum { RUN = 64, ZEROS = 0, FLOATS = 1, HALVES = 255, OCTAVES = 15, LARGEST_ROUNDED = 0x7F70 };
/* Shared memory has small pages, and the processor's own prefetching stops at the end of each. */
enum { LINE = 64, AHEAD = 2048 };
static const uint32_t SIGN = 0x80000000u, INFINITE = 0x7F800000u, QUIET_NAN = 0x7FC00000u;

typedef union { float value; uint32_t word; } Float;
typedef float __attribute__((aligned(1), may_alias)) AnyFloat;
typedef uint16_t __attribute__((aligned(1), may_alias)) AnyHalf;

INLINE size_t run_bytes(uint8_t head) {
    return head == ZEROS ? 0 : head == FLOATS ? 4 * RUN : head == HALVES ? 2 * RUN : RUN;
}

INLINE float widened(uint16_t half) { return (Float){.word = (uint32_t)half << 16}.value; }

INLINE uint16_t halved(float value) {
    uint32_t word = (Float){value}.word, nearest = word + 0x7FFF + (word >> 16 & 1);
    return ((word & ~SIGN) > INFINITE ? QUIET_NAN : nearest) >> 16;
}

INLINE uint16_t rounded(uint16_t magnitude) {
    return (uint16_t)(magnitude + 7 + (magnitude >> 4 & 1)) >> 4;
}

INLINE uint8_t pack_floats(const AnyFloat *restrict values, uint8_t *restrict body) {
    uint32_t any = 0;
    for (int i = 0; i < RUN; i++) any |= (Float){values[i]}.word;
    if (!(any & ~SIGN)) return ZEROS;
    memcpy(body, values, 4 * RUN);
    return FLOATS;
}

INLINE uint8_t pack_halves(const AnyHalf *restrict halves, uint8_t *restrict body, int coarse) {
    uint16_t most = 0, least = 0xFFFF; /* The least is one under that of those that are not zero. */
    for (int i = 0; i < RUN; i++) {
        uint16_t magnitude = halves[i] & 0x7FFF, under = magnitude - 1;
        most = magnitude > most ? magnitude : most;
        least = under < least ? under : least;
    }
    if (!most) return ZEROS;
    int head = rounded(most) >> 3, base = 8 * (head - OCTAVES);
    if (!coarse || most > LARGEST_ROUNDED || base < 8 || rounded(least + 1) <= base) {
        memcpy(body, halves, 2 * RUN);
        return HALVES;
    }
    for (int i = 0; i < RUN; i++) {
        uint16_t magnitude = halves[i] & 0x7FFF;
        body[i] = (magnitude ? rounded(magnitude) - (uint16_t)base : 0) | (halves[i] >> 8 & 0x80);
    }
    return head;
}

FOR_EACH_PROCESSOR static size_t pack_runs(
    const char *values, size_t count, size_t width, uint8_t *payload, int coarse) {
    size_t runs = (count + RUN - 1) / RUN, size = runs;
    for (size_t run = 0; run < runs; run++) {
        float padded[RUN];
        const void *whole = values + width * RUN * run;
        if (count - run * RUN < RUN)
            whole = memcpy(memset(padded, 0, sizeof padded), whole, width * (count % RUN));
        uint8_t *body = payload + size;
        payload[run] = width == 4 ? pack_floats(whole, body) : pack_halves(whole, body, coarse);
        size += run_bytes(payload[run]);
    }
    return size;
}

typedef struct {
    Py_buffer buffer;
    const volatile uint8_t *heads; /* NULL if every run has the same `head` */
    uint8_t head;
    const char *body, *end;
} Term;

INLINE void add_run(float *restrict sums, uint8_t head, const char *restrict body) {
    if (head == FLOATS) {
        for (int at = 0; at < 4 * RUN; at += LINE) __builtin_prefetch(body + AHEAD + at);
        for (int i = 0; i < RUN; i++) sums[i] += ((const AnyFloat *)body)[i];
    } else if (head == HALVES) {
        for (int at = 0; at < 2 * RUN; at += LINE) __builtin_prefetch(body + AHEAD + at);
        for (int i = 0; i < RUN; i++) sums[i] += widened(((const AnyHalf *)body)[i]);
    } else if (head != ZEROS) {
        uint16_t base = 8 * (head - OCTAVES);
        for (int i = 0; i < RUN; i++) {
            uint16_t byte = (uint8_t)body[i], code = byte & 0x7F;
            sums[i] += widened((code ? (uint16_t)(code + base) << 4 : 0) | (byte & 0x80) << 8);
        }
    }
}

/* Writing past the cache saves reading each line first. Returns whether it could. */
INLINE int stream_run(char *out, const float *sums) {
#ifdef __SSE2__
    if ((uintptr_t)out % 16) return 0;
    for (int i = 0; i < RUN; i += 4) _mm_stream_ps((float *)out + i, _mm_loadu_ps(sums + i));
    return 1;
#else
    return 0;
#endif
}

/* Adds each term's next `length` values. Returns whether any sum is not finite, or -1 if a term is
 * too short. That is checked here, as another process may change a term while it is read. */
INLINE int add_next(Term *terms, size_t count, char *out, size_t width, size_t length, int cold) {
    float sums[RUN], padded[RUN];
    uint16_t halves[RUN];
    for (int i = 0; i < RUN; i++) sums[i] = 0;
    for (Term *term = terms; term < terms + count; term++) {
        uint8_t head = term->heads ? *term->heads++ : term->head;
        size_t size = term->heads ? run_bytes(head) : run_bytes(head) / RUN * length;
        const char *body = term->body;
        if (size > (size_t)(term->end - body)) return -1;
        term->body += size;
        if (length < RUN) body = memcpy(memset(padded, 0, sizeof padded), body, size);
        add_run(sums, head, body);
    }
    uint32_t most = 0;
    if (width == 4) {
        for (int i = 0; i < RUN; i++) most |= ((Float){sums[i]}.word & INFINITE) + (1 << 23);
        if (cold && stream_run(out, sums)) return most >> 31;
        for (int at = 0; at < 4 * RUN; at += LINE) __builtin_prefetch(out + AHEAD + at, 1);
        for (size_t i = 0; i < length; i++) ((AnyFloat *)out)[i] = sums[i];
        return most >> 31;
    }
    for (int at = 0; at < 2 * RUN; at += LINE) __builtin_prefetch(out + AHEAD + at, 1);
    for (int i = 0; i < RUN; i++) halves[i] = halved(sums[i]);
    uint16_t largest = 0;
    for (int i = 0; i < RUN; i++) largest |= (halves[i] & INFINITE >> 16) + (1 << 7);
    for (size_t i = 0; i < length; i++) ((AnyHalf *)out)[i] = halves[i];
    return largest >> 15;
}

FOR_EACH_PROCESSOR
static int add_terms(Term *terms, size_t count, char *out, size_t width, size_t values, int cold) {
    int outcome = 0;
    for (; values >= RUN && outcome >= 0; values -= RUN, out += width * RUN)
        outcome |= add_next(terms, count, out, width, RUN, cold);
#ifdef __SSE2__
    _mm_sfence();
#endif
    if (values && outcome >= 0) outcome |= add_next(terms, count, out, width, values, 0);
    return outcome;
}

static int holds(Term *term, size_t values) {
    size_t length = term->buffer.len, runs = (values + RUN - 1) / RUN, size = runs;
    term->body = term->buffer.buf;
    term->end = term->body + length;
    term->head = length == 4 * values ? FLOATS : HALVES;
    if (length == 4 * values || length == 2 * values) return 1;
    if (length < runs) return 0;
    term->heads = term->buffer.buf;
    term->body += runs;
    for (size_t run = 0; run < runs; run++) size += run_bytes(term->heads[run]);
    return size == length;
}

static int has_width(Py_buffer *values) {
    if (values->itemsize == 2 || values->itemsize == 4) return 1;
    PyErr_SetString(PyExc_TypeError, "values must be float32, or bfloat16 as uint16");
    return 0;
}

static PyObject *add_up(PyObject *Py_UNUSED(module), PyObject *args) {
    PyObject *list;
    Py_buffer out;
    int cold = 0;
    if (!PyArg_ParseTuple(args, "O!w*|p", &PyList_Type, &list, &out, &cold)) return NULL;
    Py_ssize_t count = PyList_Size(list), held = 0;
    Py_ssize_t values = has_width(&out) ? out.len / out.itemsize : 0;
    Term *terms = PyMem_Calloc(count, sizeof *terms);
    if (!terms) PyErr_NoMemory();
    while (!PyErr_Occurred() && held < count) {
        Term *term = terms + held;
        if (PyObject_GetBuffer(PyList_GetItem(list, held), &term->buffer, PyBUF_SIMPLE)) break;
        held++;
        if (!holds(term, values))
            PyErr_Format(PyExc_ValueError, "a term has %zd bytes, which do not hold %zd values",
                         term->buffer.len, values);
    }
    int outcome = 0;
    if (!PyErr_Occurred()) {
        Py_BEGIN_ALLOW_THREADS
        outcome = add_terms(terms, count, out.buf, out.itemsize, values, cold);
        Py_END_ALLOW_THREADS
    }
    if (outcome < 0) PyErr_SetString(PyExc_ValueError, "a term changed while it was read");
    while (held) PyBuffer_Release(&terms[--held].buffer);
    PyMem_Free(terms);
    PyBuffer_Release(&out);
    return PyErr_Occurred() ? NULL : PyBool_FromLong(!outcome);
}

static PyObject *pack(PyObject *Py_UNUSED(module), PyObject *args) {
    Py_buffer values, payload;
    int coarse;
    if (!PyArg_ParseTuple(args, "y*w*p", &values, &payload, &coarse)) return NULL;
    size_t width = values.itemsize, count = has_width(&values) ? values.len / width : 0, size = 0;
    if ((size_t)payload.len >= (count + RUN - 1) / RUN * (1 + width * RUN)) {
        Py_BEGIN_ALLOW_THREADS
        size = pack_runs(values.buf, count, width, payload.buf, coarse);
        Py_END_ALLOW_THREADS
    } else {
        PyErr_Format(PyExc_ValueError, "%zd bytes may not hold %zu values", payload.len, count);
    }
    PyBuffer_Release(&values);
    PyBuffer_Release(&payload);
    return PyErr_Occurred() ? NULL : PyLong_FromSize_t(size);
}

static PyMethodDef methods[] = {
    {"add_up", add_up, METH_VARARGS, "add_up(terms, out, cold=False)"},
    {"pack", pack, METH_VARARGS, "pack(values, payload, coarse)"},
    {NULL, NULL, 0, NULL},
};

static struct PyModuleDef definition = {
    .m_base = PyModuleDef_HEAD_INIT, .m_name = "_sums", .m_methods = methods};

PyMODINIT_FUNC PyInit__sums(void) { return PyModule_Create(&definition); }
