/* Adam's step, which also scales the gradient and keeps the old values. See adam.py.
 * Each operation is rounded where PyTorch's is, so build it with -ffp-contract=off. */
#define Py_LIMITED_API 0x030B0000
#include <Python.h>
#include <math.h>

#include "../tensors/_passes.h"

enum { WEIGHTS, FIRST, SECOND, PARTS };
/* PyTorch's fused step rounds otherwise in what is left after its vectors. */
enum { TORCH_LANES = 8, AHEAD = 512 };

typedef struct {
    int64_t count, group;
    float *gradient, *step, *from[PARTS], *to[PARTS], *kept[PARTS];
} Run;
typedef struct { double rate, beta1, beta2, eps, decay, is_decoupled; } Group;
typedef struct { float factor, decay, shrink, gain1, beta2, gain2, root, eps, stride; } Terms;

static Terms terms_of(const Group *group, double step, float factor, int is_fused) {
    double first = 1 - pow(group->beta1, step), second = 1 - pow(group->beta2, step);
    return (Terms){
        .factor = factor,
        .decay = group->is_decoupled ? 0 : group->decay,
        .shrink = group->is_decoupled ? 1 - group->rate * group->decay : 1,
        .gain1 = 1 - group->beta1,
        .beta2 = group->beta2,
        .gain2 = 1 - group->beta2,
        .root = is_fused ? sqrt(second) : pow(second, 0.5),
        .eps = group->eps,
        .stride = -(group->rate / first),
    };
}

INLINE void load(const Run *run, int part, size_t at, size_t count, float *block) {
    fetch_block(run->from[part] + at + AHEAD, 4 * BLOCK);
    memcpy(block, run->from[part] + at, 4 * count);
    float *kept = run->kept[part];
    if (kept) store((char *)(kept + at), block, 4 * count, count == BLOCK && is_aligned(kept));
}

INLINE void save(const Run *run, int part, size_t at, size_t count, const float *block) {
    float *to = run->to[part];
    int is_elsewhere = to != run->from[part];
    store((char *)(to + at), block, 4 * count, count == BLOCK && is_elsewhere && is_aligned(to));
}

INLINE void move_moments(const Run *run, Terms by, size_t at, size_t count, int is_fused,
                         float *restrict first, float *restrict second) {
    float gradient[BLOCK];
    size_t whole = is_fused ? count - count % TORCH_LANES : count;
    fetch_block(run->gradient + at + AHEAD, 4 * BLOCK);
    for (size_t i = 0; i < count; i++) gradient[i] = run->gradient[at + i] * by.factor;
    if (by.factor != 1) memcpy(run->gradient + at, gradient, 4 * count);
    if (by.decay)
        for (size_t i = 0; i < count; i++)
            gradient[i] = fmaf(run->from[WEIGHTS][at + i], by.decay, gradient[i]);
    load(run, FIRST, at, count, first);
    load(run, SECOND, at, count, second);
    for (size_t i = 0; i < count; i++) first[i] = fmaf(by.gain1, gradient[i] - first[i], first[i]);
    for (size_t i = 0; i < whole; i++)
        second[i] = fmaf(by.gain2 * gradient[i], gradient[i], second[i] * by.beta2);
    for (size_t i = whole; i < count; i++)
        second[i] = fmaf(second[i], by.beta2, by.gain2 * gradient[i] * gradient[i]);
    save(run, FIRST, at, count, first);
    save(run, SECOND, at, count, second);
}

INLINE void move_weights(const Run *run, Terms by, size_t at, size_t count, const float *first,
                         const float *roots) {
    float weights[BLOCK];
    load(run, WEIGHTS, at, count, weights);
    for (size_t i = 0; i < count; i++)
        weights[i] = weights[i] * by.shrink + by.stride * first[i] / (roots[i] / by.root + by.eps);
    save(run, WEIGHTS, at, count, weights);
}

typedef enum { ALL, MOMENTS, REST } Phase;

INLINE void move_block(const Run *run, Terms by, Phase phase, size_t at, size_t count, float *first,
                       float *second) {
    float own_first[BLOCK], own_second[BLOCK];
    if (phase == REST) return move_weights(run, by, at, count, first, second);
    if (phase == MOMENTS) {
        fetch_block(run->from[WEIGHTS] + at, 4 * BLOCK);
        return move_moments(run, by, at, count, 0, first, second);
    }
    move_moments(run, by, at, count, 1, own_first, own_second);
    for (size_t i = 0; i < count; i++) own_second[i] = sqrtf(own_second[i]);
    move_weights(run, by, at, count, own_first, own_second);
}

typedef struct { const Run *run; size_t at; } Cursor;
typedef struct {
    const Run *end;
    const Group *groups;
    float factor;
    /* An unfused step's moments wait in here, `room` at a time, for PyTorch to take the roots. */
    float *first, *second;
    size_t room;
} Step;

/* Returns how far it came. */
FOR_EACH_PROCESSOR static Cursor move(const Step *step, Cursor from, Phase phase) {
    size_t at = from.at, used = 0;
    Terms by = {0};
    for (const Run *next = from.run; next < step->end; next++, at = 0) {
        const Run run = *next;
        if (next == from.run || run.group != next[-1].group || *run.step != *next[-1].step)
            by = terms_of(step->groups + run.group, *run.step, step->factor, phase == ALL);
        for (size_t count; (count = run.count - at); at += count) {
            if (phase != ALL && used + BLOCK > step->room) return (Cursor){next, at};
            float *first = step->first + used, *second = step->second + used;
            if (count >= BLOCK) move_block(&run, by, phase, at, count = BLOCK, first, second);
            else move_block(&run, by, phase, at, count, first, second);
            used += phase == ALL ? 0 : count;
        }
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
    Step step = {end, groups.buf, factor, scratch.buf, (float *)scratch.buf + room, room};
    PyThreadState *thread = PyEval_SaveThread();
    for (const Run *run = at.run; run < end; run++) *run->step += 1;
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
    finish_stores();
    PyEval_RestoreThread(thread);
    PyBuffer_Release(&runs), PyBuffer_Release(&groups), PyBuffer_Release(&scratch);
    return PyErr_Occurred() ? NULL : Py_NewRef(Py_None);
}

static PyMethodDef methods[] = {
    {"step_runs", step_runs, METH_VARARGS, "step_runs(runs, groups, factor, scratch, take_roots)"},
    {NULL, NULL, 0, NULL},
};

static struct PyModuleDef definition = {
    .m_base = PyModuleDef_HEAD_INIT, .m_name = "_adam", .m_methods = methods};

PyMODINIT_FUNC PyInit__adam(void) { return PyModule_Create(&definition); }
