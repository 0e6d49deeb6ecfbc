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

/* A streaming pod's moments are matched to those of the pods' mean. match_kernel.py defines it. */
typedef struct { int64_t place; float kept, floor; } Match;
typedef struct { double is_maximum, decay, beta1, beta2, gain2, eps; } Rule;
typedef struct {
    Py_buffer matches, places, firsts, squares, booked, found, counted;
    float boost, limit, kept_of_outlier;
    int is_late;
} Pooling;
/* Of one run. `next` is the first correction that is still to come, at `next_at` in the run. */
typedef struct {
    const Pooling *all;
    int64_t place;
    size_t next, next_at;
    int is_maximum;
    float boost, decay, lost, lost_of_outlier, steadiness, limit, floor, lift, gain1, gain2;
} Matching;

#define SMALLEST 1e-30f
#define LARGEST 1e30f

static inline size_t place_in_run(const Pooling *all, size_t next, int64_t start) {
    const int64_t *places = all->places.buf;
    return next < all->places.len / sizeof *places ? (size_t)(places[next] - start) : SIZE_MAX;
}

static Matching matching_of(const Pooling *all, Rule rule, double steps) {
    steps = fmax(steps, 1);
    double filled = 1 - pow(rule.beta1, steps), age = 1 - pow(rule.beta2, steps);
    double kept1 = all->is_late ? rule.beta1 : 1, kept2 = all->is_late ? rule.beta2 : 1;
    return (Matching){
        .all = all, .is_maximum = rule.is_maximum, .boost = all->boost, .decay = rule.decay,
        .lost_of_outlier = all->kept_of_outlier - 1,
        .steadiness = rule.beta1 >= 0.8 ? 1 / (filled * filled) : 0,
        .limit = all->limit * (float)(1 / (rule.is_maximum ? 24 : rule.beta2 < 1 ? age : steps)),
        .floor = fmaxf(rule.eps * rule.eps, SMALLEST),
        .lift = rule.is_maximum ? (1 - rule.beta1) / rule.beta1 : rule.gain2 / rule.beta2,
        .gain1 = (1 - rule.beta1) * kept1, .gain2 = rule.is_maximum ? kept2 : rule.gain2 * kept2};
}

static inline Matching for_run(Matching it, size_t run, size_t at) {
    Match match = ((const Match *)it.all->matches.buf)[run];
    const int64_t *places = it.all->places.buf;
    size_t low = 0, high = it.all->places.len / sizeof *places;
    while (low < high) {
        size_t middle = (low + high) / 2;
        if (places[middle] < match.place + (int64_t)at) low = middle + 1;
        else high = middle;
    }
    if (it.is_maximum) match.kept = fminf(match.kept * 1.375f, 1);
    it.place = match.place, it.lost = match.kept - 1, it.floor = fmaxf(match.floor, it.floor);
    it.next = low, it.next_at = place_in_run(it.all, low, it.place);
    return it;
}

INLINE void correct(Matching *it, Span span, Floats *first, Floats *second) {
    const Pooling *all = it->all;
    float firsts[LANES], seconds[LANES];
    _mm256_storeu_ps(firsts, *first), _mm256_storeu_ps(seconds, *second);
    while (it->next_at < span.at + span.count) {
        size_t lane = it->next_at - span.at;
        float square = ((const float *)all->squares.buf)[it->next], old = seconds[lane];
        float booked = ((const float *)all->booked.buf)[it->next];
        float least = (square > booked ? square : booked) * 0.25f, new;
        if (it->is_maximum) {
            new = sqrtf(square > 2 * booked ? square : least) * it->gain2, least = old;
        } else {
            new = old + (square - booked) * it->gain2, least *= it->gain2;
            if (old * 0.25f > least) least = old * 0.25f;
        }
        firsts[lane] += ((const float *)all->firsts.buf)[it->next] * it->gain1;
        seconds[lane] = new > least ? new : least;
        it->next_at = place_in_run(all, ++it->next, it->place);
    }
    *first = _mm256_loadu_ps(firsts), *second = _mm256_loadu_ps(seconds);
}

INLINE void list(const Matching *it, Span span, int lanes, Floats slope, Floats square, Floats bar) {
    uint32_t values[LANES], excesses[LANES];
    __m256i excess = _mm256_srli_epi32(_mm256_sub_epi32((__m256i)square, (__m256i)bar), 21);
    _mm256_storeu_si256((__m256i *)excesses, _mm256_min_epu32(excess, _mm256_set1_epi32(255)));
    _mm256_storeu_ps((float *)values, slope);
    uint64_t *found = it->all->found.buf, *counted = it->all->counted.buf;
    for (; lanes; lanes &= lanes - 1, ++*counted) {
        int lane = __builtin_ctz(lanes);
        uint64_t place = it->place + span.at + lane;
        if (*counted < it->all->found.len / sizeof *found)
            found[*counted] = place << 24 | excesses[lane] << 16 | values[lane] >> 16;
    }
}

/* Returns the gradient that the optimizer's formulas are to take. Lanes past the end are zeros. */
INLINE Floats match(Matching *it, Span span, Floats given, const float *weights, Floats *first,
                    Floats *second) {
    if (__builtin_expect(it->next_at < span.at + span.count, 0)) correct(it, span, first, second);
    given *= it->boost;
    Floats slope = it->decay ? FMA(get(weights, span), ALL_OF(it->decay), given) : given;
    Floats square = slope * slope;
    Floats bar = *second;
    if (it->is_maximum) bar *= bar;
    bar = bar * it->limit + it->floor;
    Floats is_sound = _mm256_and_ps(_mm256_cmp_ps(square, ALL_OF(SMALLEST), _CMP_GT_OQ),
                                    _mm256_cmp_ps(square, ALL_OF(LARGEST), _CMP_LT_OQ));
    Floats is_out = _mm256_and_ps(_mm256_cmp_ps(square, bar, _CMP_GT_OQ), is_sound);
    int lanes = _mm256_movemask_ps(is_out);
    if (__builtin_expect(lanes, 0)) list(it, span, lanes, slope, square, bar);
    Floats lost = _mm256_blendv_ps(ALL_OF(it->lost), ALL_OF(it->lost_of_outlier), is_out);
    Floats steady = _mm256_min_ps(*first * *first * it->steadiness, square);
    Floats lack = _mm256_and_ps(lost * (square - steady), is_sound);
    if (!it->is_maximum) return *second += lack * it->lift, given;
    Floats size = _mm256_or_ps(_mm256_sqrt_ps(square + lack), _mm256_and_ps(slope, ALL_OF(-0.0f)));
    Floats cut = _mm256_and_ps(slope - size, is_sound);
    return *first += cut * it->lift, given - cut;
}

typedef struct { Floats direction, divisor; } Update;

INLINE Update move_moments(const Run *run, Terms by, Span span, Matching *matching) {
    Floats slope = get(run->gradient, span) * by.factor;
    if (by.factor != 1) put(run->gradient, span, slope, 0);
    int has_first = by.rule == ADAM || by.rule == ADAMAX;
    Floats old = has_first ? load(run, FIRST, span) : ALL_OF(0);
    Floats second = by.rule == SGD ? ALL_OF(0) : load(run, SECOND, span);
    if (matching && by.rule == SGD) slope *= matching->boost;
    else if (matching) slope = match(matching, span, slope, run->from[WEIGHTS], &old, &second);
    if (by.decay) slope = FMA(get(run->from[WEIGHTS], span), ALL_OF(by.decay), slope);

    Floats first = slope, gain = ALL_OF(by.gain1);
    if (has_first) {
        first = save(run, FIRST, span, FMA(gain, slope - old, old));
    } else if (by.rule == SGD && run->from[FIRST]) {
        first = load(run, FIRST, span);
        first = save(run, FIRST, span, blend(by, span, by.beta1, first, gain, slope));
        if (by.is_nesterov) first = FMA(first, ALL_OF(by.beta1), slope);
    }
    if (by.rule == SGD) return (Update){first, first};

    if (by.rule == ADAMAX) {
        Floats left = second * by.beta2, size = _mm256_andnot_ps(ALL_OF(-0.0f), slope) + by.eps;
        second = _mm256_or_ps(_mm256_max_ps(left, size), _mm256_cmp_ps(left, size, _CMP_UNORD_Q));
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

INLINE void move_span(const Run *run, Terms by, Phase phase, Span span, Batch batch, size_t used,
                      Matching *matching) {
    float *direction = batch.directions + used, *divisor = batch.divisors + used;
    Update its = phase == REST ? (Update){_mm256_loadu_ps(direction), _mm256_loadu_ps(divisor)}
                               : move_moments(run, by, span, matching);
    if (phase == ALL && by.rule == ADAM) its.divisor = _mm256_sqrt_ps(its.divisor);
    if (phase != MOMENTS) return move_weights(run, by, span, its);
    _mm256_storeu_ps(direction, its.direction), _mm256_storeu_ps(divisor, its.divisor);
}

INLINE void move_all(Run run, Terms by, Phase phase, Span all, Batch batch, size_t used,
                     Matching *matching) {
    Span span = {all.at, LANES, all.stores};
    for (size_t left = all.count / LANES; left--; span.at += LANES, used += LANES)
        move_span(&run, by, phase, span, batch, used, matching);
    if ((span.count = all.count % LANES)) move_span(&run, by, phase, span, batch, used, matching);
}

typedef struct { const Run *run; size_t at; } Cursor;
typedef struct {
    const Run *start, *end;
    const Group *groups;
    const Pooling *pooling;
    float factor;
    Batch batch;
    size_t room;
} Step;

/* Returns how far it came. */
AVX2 static Cursor move(const Step *step, Cursor from, Phase phase) {
    size_t at = from.at, used = 0;
    Terms by = {0};
    Matching of_group = {0};
    int matches = step->pooling && phase != REST;
    for (const Run *run = from.run; run < step->end; run++, at = 0) {
        if (run == from.run || run->group != run[-1].group || steps_of(run) != steps_of(run - 1)) {
            Group it = step->groups[run->group];
            by = terms_of(it, steps_of(run), step->factor);
            double beta1 = it.rule == RMSPROP ? 0 : it.beta1;
            Rule rule = {it.rule == ADAMAX, it.decay, beta1, it.beta2, it.gain2, it.eps};
            if (matches) of_group = matching_of(step->pooling, rule, steps_of(run) - 1);
        }
        size_t left = run->count - at, room = phase == ALL ? left : step->room - used;
        Span span = {at, left < room ? left : room, stores_of(run)};
        /* Each call becomes a loop of its own, without the branches that these have decided. */
#define MOVE move_all(*run, by, phase, span, step->batch, used, NULL)
#define MATCH move_all(*run, by, phase, span, step->batch, used, &matching)
        if (matches) {
            Matching matching = for_run(of_group, run - step->start, at);
            if (phase == MOMENTS && by.rule == ADAM && !matching.is_maximum) MATCH;
            else if (phase == ALL && by.rule == ADAM && !matching.is_maximum) MATCH;
            else MATCH;
        } else if (phase == MOMENTS) MOVE;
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

static int parse_pooling(PyObject *given, Pooling *it) {
    return PyArg_ParseTuple(given, "y*y*y*y*y*w*w*fffp", &it->matches, &it->places, &it->firsts,
                            &it->squares, &it->booked, &it->found, &it->counted, &it->boost,
                            &it->limit, &it->kept_of_outlier, &it->is_late);
}

static void release_pooling(Pooling *it) {
    for (Py_buffer *buffer = &it->matches; buffer <= &it->counted; buffer++) PyBuffer_Release(buffer);
}

static PyObject *step_runs(PyObject *Py_UNUSED(module), PyObject *args) {
    Py_buffer runs, groups, scratch;
    PyObject *take_roots, *given;
    Pooling pooling;
    float factor;
    if (!PyArg_ParseTuple(args, "y*y*fw*OO", &runs, &groups, &factor, &scratch, &take_roots, &given))
        return NULL;
    if (given != Py_None && !parse_pooling(given, &pooling)) {
        PyBuffer_Release(&runs), PyBuffer_Release(&groups), PyBuffer_Release(&scratch);
        return NULL;
    }
    size_t room = scratch.len / sizeof(float) / 2;
    Cursor at = {runs.buf, 0};
    const Run *end = at.run + runs.len / sizeof(Run);
    Batch batch = {scratch.buf, (float *)scratch.buf + room};
    Step step = {at.run, end, groups.buf, given == Py_None ? NULL : &pooling, factor, batch, room};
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
    if (step.pooling) release_pooling(&pooling);
    return PyErr_Occurred() ? NULL : Py_NewRef(Py_None);
}

typedef struct { int64_t count, steps; float *gradient, *weights, *first, *second; } Unstepped;

INLINE void match_span(Unstepped run, Matching *it, Span span) {
    Floats first = run.first ? get(run.first, span) : ALL_OF(0), second = get(run.second, span);
    Floats given = match(it, span, get(run.gradient, span), run.weights, &first, &second);
    if (it->is_maximum) put(run.gradient, span, given, 0);
    if (run.first) put(run.first, span, first, 0);
    put(run.second, span, second, 0);
}

AVX2 static void match_run(Unstepped run, Matching it) {
    Span span = {0, LANES, IN_PLACE};
    for (size_t left = run.count / LANES; left--; span.at += LANES) match_span(run, &it, span);
    if ((span.count = run.count % LANES)) match_span(run, &it, span);
}

static PyObject *match_runs(PyObject *Py_UNUSED(module), PyObject *args) {
    Py_buffer runs, rule;
    Pooling pooling;
    if (!PyArg_ParseTuple(args, "y*y*O&", &runs, &rule, parse_pooling, &pooling)) return NULL;
    PyThreadState *thread = PyEval_SaveThread();
    for (size_t number = 0; number < runs.len / sizeof(Unstepped); number++) {
        Unstepped run = ((const Unstepped *)runs.buf)[number];
        match_run(run, for_run(matching_of(&pooling, *(const Rule *)rule.buf, run.steps), number, 0));
    }
    PyEval_RestoreThread(thread);
    PyBuffer_Release(&runs), PyBuffer_Release(&rule), release_pooling(&pooling);
    return Py_NewRef(Py_None);
}

static PyMethodDef methods[] = {
    {"step_runs", step_runs, METH_VARARGS, "See _native.pyi."},
    {"match_runs", match_runs, METH_VARARGS, "As match_kernel.match_slowly."},
    {NULL, NULL, 0, NULL},
};

static struct PyModuleDef definition = {
    .m_base = PyModuleDef_HEAD_INIT, .m_name = "_native", .m_methods = methods};

PyMODINIT_FUNC PyInit__native(void) {
    if (__builtin_cpu_supports("avx2") && __builtin_cpu_supports("fma"))
        return PyModule_Create(&definition);
    return PyErr_Format(PyExc_ImportError, "this processor lacks AVX2");
}
