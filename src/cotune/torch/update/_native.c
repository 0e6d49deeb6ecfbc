/* An optimizer's step, which also scales the gradient and keeps the old values. See native.py.
 * Each operation is rounded where PyTorch's is, so build it with -ffp-contract=off. */
#define Py_LIMITED_API 0x030B0000
#include <Python.h>
#include <math.h>

#include "../tensors/_passes.h"

enum { WEIGHTS, FIRST, SECOND, PARTS };
/* PyTorch's fused step rounds otherwise in what is left after its vectors. */
enum { TORCH_LANES = 8, AHEAD = 512 };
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

#define EACH(start, stop) for (size_t i = start; i < stop; i++)

/* Gives the update's direction in `first`, and what it is to be divided by in `second`. */
INLINE void move_moments(const Run *run, Terms by, size_t at, size_t count, float *restrict first,
                         float *restrict second) {
    float slope[BLOCK];
    size_t whole = by.is_fused ? count - count % TORCH_LANES : count;
    fetch_block(run->gradient + at + AHEAD, 4 * BLOCK);
    EACH(0, count) slope[i] = run->gradient[at + i] * by.factor;
    if (by.factor != 1) memcpy(run->gradient + at, slope, 4 * count);
    if (by.decay) EACH(0, count) slope[i] = fmaf(run->from[WEIGHTS][at + i], by.decay, slope[i]);

    if (by.rule == RMSPROP || !run->from[FIRST]) {
        memcpy(first, slope, 4 * count);
    } else if (by.rule == SGD) {
        load(run, FIRST, at, count, first);
        EACH(0, whole) first[i] = fmaf(slope[i], by.gain1, first[i] * by.beta1);
        EACH(whole, count) first[i] = fmaf(first[i], by.beta1, slope[i] * by.gain1);
        save(run, FIRST, at, count, first);
        if (by.is_nesterov) EACH(0, count) first[i] = fmaf(first[i], by.beta1, slope[i]);
    } else {
        load(run, FIRST, at, count, first);
        EACH(0, count) first[i] = fmaf(by.gain1, slope[i] - first[i], first[i]);
        save(run, FIRST, at, count, first);
    }
    if (by.rule == SGD) return;

    load(run, SECOND, at, count, second);
    if (by.rule == ADAMAX) {
        EACH(0, count) {
            float old = second[i] * by.beta2, size = fabsf(slope[i]) + by.eps;
            second[i] = (old > size) | (old != old) ? old : size;
        }
    } else {
        EACH(0, whole) second[i] = fmaf(by.gain2 * slope[i], slope[i], second[i] * by.beta2);
        EACH(whole, count) second[i] = fmaf(second[i], by.beta2, by.gain2 * slope[i] * slope[i]);
    }
    save(run, SECOND, at, count, second);
}

INLINE void move_weights(const Run *run, Terms by, size_t at, size_t count, const float *first,
                         const float *roots) {
    float weights[BLOCK], momenta[BLOCK];
    load(run, WEIGHTS, at, count, weights);
    if (by.rule == SGD) {
        EACH(0, count) weights[i] = fmaf(first[i], by.stride, weights[i]);
    } else if (by.rule == ADAMAX) {
        EACH(0, count) weights[i] += by.stride * first[i] / roots[i];
    } else if (by.rule == RMSPROP && run->from[FIRST]) {
        load(run, FIRST, at, count, momenta);
        EACH(0, count) momenta[i] = momenta[i] * by.beta1 + first[i] / (roots[i] + by.eps);
        save(run, FIRST, at, count, momenta);
        EACH(0, count) weights[i] = fmaf(momenta[i], by.stride, weights[i]);
    } else {
        EACH(0, count) weights[i] *= by.shrink;
        EACH(0, count) weights[i] += by.stride * first[i] / (roots[i] / by.root + by.eps);
    }
    save(run, WEIGHTS, at, count, weights);
}

typedef enum { ALL, MOMENTS, REST } Phase;

INLINE void move_block(const Run *run, Terms by, Phase phase, size_t at, size_t count, float *first,
                       float *second) {
    float own_first[BLOCK], own_second[BLOCK];
    if (phase == REST) return move_weights(run, by, at, count, first, second);
    if (phase == MOMENTS) {
        fetch_block(run->from[WEIGHTS] + at, 4 * BLOCK);
        return move_moments(run, by, at, count, first, second);
    }
    move_moments(run, by, at, count, own_first, own_second);
    if (by.rule == ADAM) EACH(0, count) own_second[i] = sqrtf(own_second[i]);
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
        if (next == from.run || run.group != next[-1].group || steps_of(next) != steps_of(next - 1))
            by = terms_of(step->groups[run.group], steps_of(next), step->factor);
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
    .m_base = PyModuleDef_HEAD_INIT, .m_name = "_native", .m_methods = methods};

PyMODINIT_FUNC PyInit__native(void) { return PyModule_Create(&definition); }
