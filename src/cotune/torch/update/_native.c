/* An optimizer's step, which also scales the gradient and keeps the old values. See native.py.
 * Each operation is rounded where PyTorch's is, so build it with -ffp-contract=off. */
#define Py_LIMITED_API 0x030B0000
#include <Python.h>
#include <immintrin.h>
#include <math.h>

/* It builds only for x86, and loads only where there is AVX2. */
#define AVX2 __attribute__((target("avx2,fma")))
#define INLINE AVX2 static inline __attribute__((always_inline))
#define ALL_OF _mm256_set1_ps
#define FMA _mm256_fmadd_ps

typedef __m256 Floats;

enum { WEIGHTS, FIRST, SECOND, PARTS };
enum { LANES = 8, AHEAD = 512 };
enum { ADAM, ADAMAX, RMSPROP, SGD };

/* What an optimizer does not keep is NULL. */
typedef struct {
    int64_t count, group;
    float *gradient, *step, *from[PARTS], *to[PARTS], *kept[PARTS];
} Run;
typedef struct {
    double rule, rate, decay, shrink, beta1, gain1, beta2, gain2, eps, rate_decay, nesterov, fused;
} Group;
typedef struct {
    int rule, is_nesterov, is_fused;
    float factor, decay, shrink, beta1, gain1, beta2, gain2, eps, root, stride;
} Terms;

static Terms terms_of(Group it, double step, float factor) {
    double divisor = 1 + (step - 1) * it.rate_decay, square = 1;
    if (it.rule == ADAM || it.rule == ADAMAX) divisor = 1 - pow(it.beta1, step);
    if (it.rule == ADAM) square = 1 - pow(it.beta2, step);
    double root = it.fused ? sqrt(square) : pow(square, 0.5);
    return (Terms){it.rule, it.nesterov, it.fused, factor, it.decay, it.shrink, it.beta1,
                   it.gain1, it.beta2, it.gain2, it.eps, root, -(it.rate / divisor)};
}

INLINE float steps_of(const Run *run) { return run->step ? *run->step : 0; }

/* An ordinary store first reads the line that it fills. One past the cache must be aligned. */
typedef enum { IN_PLACE, KEEPS_PAST_CACHE, MOVES_PAST_CACHE, ANYHOW } Stores;

static Stores stores_of(const Run *run) {
    uintptr_t kept = 0, moved = 0;
    for (int part = 0; part < PARTS; part++)
        kept |= (uintptr_t)run->kept[part], moved |= (uintptr_t)run->to[part];
    if (kept) return kept % sizeof(Floats) ? ANYHOW : KEEPS_PAST_CACHE;
    if (run->to[WEIGHTS] == run->from[WEIGHTS]) return IN_PLACE;
    return moved % sizeof(Floats) ? ANYHOW : MOVES_PAST_CACHE;
}

/* So many values of a run, from `at` on. */
typedef struct { size_t at, count; Stores stores; } Span;

INLINE __m256i mask_of(Span span) {
    __m256i lanes = _mm256_setr_epi32(0, 1, 2, 3, 4, 5, 6, 7);
    return _mm256_cmpgt_epi32(_mm256_set1_epi32(span.count), lanes);
}

INLINE Floats get(const float *values, Span span) {
    if (span.count < LANES) return _mm256_maskload_ps(values + span.at, mask_of(span));
    __builtin_prefetch(values + span.at + AHEAD);
    return _mm256_loadu_ps(values + span.at);
}

INLINE void put(float *values, Span span, Floats given, int past_cache) {
    float *target = values + span.at;
    if (span.count < LANES) _mm256_maskstore_ps(target, mask_of(span), given);
    else if (past_cache) _mm256_stream_ps(target, given);
    else _mm256_storeu_ps(target, given);
}

INLINE Floats load(const Run *run, int part, Span span) {
    Floats old = get(run->from[part], span);
    if (span.stores != IN_PLACE && span.stores != MOVES_PAST_CACHE && run->kept[part])
        put(run->kept[part], span, old, span.stores == KEEPS_PAST_CACHE);
    return old;
}

INLINE Floats save(const Run *run, int part, Span span, Floats values) {
    put(run->to[part], span, values, span.stores == MOVES_PAST_CACHE);
    return values;
}

/* `beta` times `old`, plus `gain` times `news`. A fused step rounds the last few otherwise. */
INLINE Floats blend(Terms by, Span span, float beta, Floats old, Floats gain, Floats news) {
    if (span.count < LANES && by.is_fused) return FMA(old, ALL_OF(beta), gain * news);
    return FMA(gain, news, old * beta);
}

typedef struct { Floats direction, divisor; } Update;

INLINE Update move_moments(const Run *run, Terms by, Span span) {
    Floats slope = get(run->gradient, span) * by.factor;
    if (by.factor != 1) put(run->gradient, span, slope, 0);
    if (by.decay) slope = FMA(get(run->from[WEIGHTS], span), ALL_OF(by.decay), slope);

    Floats first = slope, gain = ALL_OF(by.gain1);
    if (by.rule == ADAM || by.rule == ADAMAX) {
        first = load(run, FIRST, span);
        first = save(run, FIRST, span, FMA(gain, slope - first, first));
    } else if (by.rule == SGD && run->from[FIRST]) {
        first = load(run, FIRST, span);
        first = save(run, FIRST, span, blend(by, span, by.beta1, first, gain, slope));
        if (by.is_nesterov) first = FMA(first, ALL_OF(by.beta1), slope);
    }
    if (by.rule == SGD) return (Update){first, first};

    Floats second = load(run, SECOND, span);
    if (by.rule == ADAMAX) {
        Floats old = second * by.beta2, size = _mm256_andnot_ps(ALL_OF(-0.0f), slope) + by.eps;
        second = _mm256_or_ps(_mm256_max_ps(old, size), _mm256_cmp_ps(old, size, _CMP_UNORD_Q));
    } else {
        second = blend(by, span, by.beta2, second, by.gain2 * slope, slope);
    }
    return (Update){first, save(run, SECOND, span, second)};
}

INLINE void move_weights(const Run *run, Terms by, Span span, Update its) {
    Floats weights = load(run, WEIGHTS, span), stride = ALL_OF(by.stride);
    if (by.rule == SGD) {
        weights = FMA(its.direction, stride, weights);
    } else if (by.rule == ADAMAX) {
        weights += stride * its.direction / its.divisor;
    } else if (by.rule == ADAM) {
        weights = weights * by.shrink + stride * its.direction / (its.divisor / by.root + by.eps);
    } else if (run->from[FIRST]) {
        Floats moved = load(run, FIRST, span) * by.beta1 + its.direction / (its.divisor + by.eps);
        weights = FMA(save(run, FIRST, span, moved), stride, weights);
    } else {
        weights += stride * its.direction / (its.divisor + by.eps);
    }
    save(run, WEIGHTS, span, weights);
}

typedef enum { ALL, MOMENTS, REST } Phase;

/* An unfused step's updates wait in here, for PyTorch to take the roots. */
typedef struct { float *directions, *divisors; } Batch;

INLINE void move_span(const Run *run, Terms by, Phase phase, Span span, Batch batch, size_t used) {
    float *direction = batch.directions + used, *divisor = batch.divisors + used;
    Update its = phase == REST ? (Update){_mm256_loadu_ps(direction), _mm256_loadu_ps(divisor)}
                               : move_moments(run, by, span);
    if (phase == ALL && by.rule == ADAM) its.divisor = _mm256_sqrt_ps(its.divisor);
    if (phase != MOMENTS) return move_weights(run, by, span, its);
    _mm256_storeu_ps(direction, its.direction), _mm256_storeu_ps(divisor, its.divisor);
}

INLINE void move_all(Run run, Terms by, Phase phase, Span all, Batch batch, size_t used) {
    Span span = {all.at, LANES, all.stores};
    for (size_t left = all.count / LANES; left--; span.at += LANES, used += LANES)
        move_span(&run, by, phase, span, batch, used);
    if ((span.count = all.count % LANES)) move_span(&run, by, phase, span, batch, used);
}

typedef struct { const Run *run; size_t at; } Cursor;
typedef struct {
    const Run *end;
    const Group *groups;
    float factor;
    Batch batch;
    size_t room;
} Step;

/* Returns how far it came. */
AVX2 static Cursor move(const Step *step, Cursor from, Phase phase) {
    size_t at = from.at, used = 0;
    Terms by = {0};
    for (const Run *run = from.run; run < step->end; run++, at = 0) {
        if (run == from.run || run->group != run[-1].group || steps_of(run) != steps_of(run - 1))
            by = terms_of(step->groups[run->group], steps_of(run), step->factor);
        size_t left = run->count - at, room = phase == ALL ? left : step->room - used;
        Span span = {at, left < room ? left : room, stores_of(run)};
        /* Each call becomes a loop of its own, without the branches that these have decided. */
#define MOVE move_all(*run, by, phase, span, step->batch, used)
        if (phase == MOMENTS) MOVE;
        else if (phase != ALL) MOVE;
        else if (by.rule != ADAM) MOVE;
        else if (span.stores == IN_PLACE) MOVE;
        else if (span.stores == KEEPS_PAST_CACHE) MOVE;
        else if (span.stores == MOVES_PAST_CACHE) MOVE;
        else MOVE;
        if (left > room) return (Cursor){run, at + room};
        used += phase == ALL ? 0 : left + -left % LANES;
    }
    return (Cursor){step->end, 0};
}

static PyObject *step_runs(PyObject *Py_UNUSED(module), PyObject *args) {
    Py_buffer runs, groups, scratch;
    PyObject *take_roots;
    float factor;
    if (!PyArg_ParseTuple(args, "y*y*fw*O", &runs, &groups, &factor, &scratch, &take_roots))
        return NULL;
    size_t room = scratch.len / sizeof(float) / 2;
    Cursor at = {runs.buf, 0};
    const Run *end = at.run + runs.len / sizeof(Run);
    Step step = {end, groups.buf, factor, {scratch.buf, (float *)scratch.buf + room}, room};
    PyThreadState *thread = PyEval_SaveThread();
    for (const Run *run = at.run; run < end; run++)
        if (run->step) *run->step += 1;
    if (take_roots == Py_None) at = move(&step, at, ALL);
    while (at.run < end) {
        move(&step, at, MOMENTS);
        PyEval_RestoreThread(thread);
        PyObject *roots = PyObject_CallNoArgs(take_roots);
        int has_failed = !roots;
        Py_XDECREF(roots);
        thread = PyEval_SaveThread();
        if (has_failed) break;
        at = move(&step, at, REST);
    }
    _mm_sfence();
    PyEval_RestoreThread(thread);
    PyBuffer_Release(&runs), PyBuffer_Release(&groups), PyBuffer_Release(&scratch);
    return PyErr_Occurred() ? NULL : Py_NewRef(Py_None);
}

static PyMethodDef methods[] = {
    {"step_runs", step_runs, METH_VARARGS, "step_runs(runs, groups, factor, scratch, take_roots)"},
    {NULL, NULL, 0, NULL},
};

static struct PyModuleDef definition = {
    .m_base = PyModuleDef_HEAD_INIT, .m_name = "_native", .m_methods = methods};

PyMODINIT_FUNC PyInit__native(void) {
    if (__builtin_cpu_supports("avx2") && __builtin_cpu_supports("fma"))
        return PyModule_Create(&definition);
    return PyErr_Format(PyExc_ImportError, "this processor lacks AVX2");
}
