/* The passes over a shard. blocks.py states and explains them in numpy, and payload.py the entries.
 *
 * As in _fold.c, both give the same bits on every processor. All memory is reached through the
 * shard's table, so no position in an entry can lead outside a tensor.
 */
#define Py_LIMITED_API 0x030B0000
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <math.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>

#if __BYTE_ORDER__ != __ORDER_LITTLE_ENDIAN__
#error "payloads are little-endian"
#endif

#include "_rows.h"

enum { RUN = 64, LINE = 16, FETCH_AHEAD = 8 };
enum { MASKED = 128, NOT_FINITE = 127, SCALE_UNIT = 1 << 21 };
enum { OCTAVE = 1 << 23, LEVEL = 1 << 18, LEVELS = 3 * 128 * 32, PASS_LEVELS = 47 };
enum { FLATTEST = 10 * OCTAVE, INFINITE = 0x7F800000 };
static const float STEEPNESS_GAIN = 0.02f, LEAST_MEAN = 1e-30f, LARGEST_SCALE = 0x1p53f;
static const float GROWTH_GAIN = 0.5f, LONGEST_AIM = 1.6f, FITFUL = 16, WATCHED_STEPS = 8;
static const float FAR_SHARE = 0.25f;

typedef struct { int64_t start, stop, flat, own, agreed; } Tensor;
typedef struct {
    const Tensor *first, *end;
    int number, shards, blocks;
} Shard;
typedef struct { float *energy, *surveyed, *growth, *steepness, *age, *unseen, *watched, *far; } Books;
typedef struct { int first, stop; } Turn;
typedef struct { float *own, *agreed; const float *gradient; } Place;
/* Some entries, and how far a pass has come through them. */
typedef struct {
    uint32_t seed, floor;
    const int32_t *positions;
    uint8_t *scales;
    Bits *signs, *changes;
    size_t count, masks, next, next_mask;
    float to_own, to_agreed;
    const Tensor *fetched;
    Py_buffer buffers[4];
} Term;

INLINE int32_t bits_of(float value) { return (union { float f; int32_t i; }){.f = value}.i; }
INLINE float float_of(int32_t bits) { return (union { float f; int32_t i; }){.i = bits}.f; }
INLINE int64_t least(int64_t a, int64_t b) { return a < b ? a : b; }
INLINE int64_t most(int64_t a, int64_t b) { return a > b ? a : b; }

/* It spoils `rows`. */
INLINE float add_up(Floats rows[ROWS]) {
    UNROLL for (int half = ROWS / 2; half; half /= 2)
        UNROLL for (int i = 0; i < half; i++) rows[i] += rows[i + half];
    return add_lanes(rows[0]);
}

INLINE float energy(const Floats rows[ROWS]) {
    Floats squares[ROWS];
    EACH_ROW squares[i] = rows[i] * rows[i];
    return add_up(squares);
}

INLINE int any(Bits bits) { return (bits.halves[0] | bits.halves[1]) != 0; }

INLINE void wipe(Floats rows[ROWS], Bits zeros) {
    EACH_ROW rows[i] = wiped(rows[i], zeros.rows[i]);
}

INLINE Bits changes_of(Bits zeros) {
    uint64_t low = zeros.halves[0], high = zeros.halves[1];
    return (Bits){.halves = {low ^ low << 1, high ^ high << 1 ^ low >> 63}};
}

INLINE Bits zeros_of(Bits changes) {
    uint64_t low = changes.halves[0], high = changes.halves[1];
    for (int gap = 1; gap < 64; gap *= 2) low ^= low << gap, high ^= high << gap;
    return (Bits){.halves = {low, high ^ -(low >> 63)}};
}

INLINE Bits flips_of(const Term *term) {
    Bits flips;
    for (int half = 0; half < 2; half++) {
        uint64_t word = ((uint64_t)term->seed << 32) + 2 * term->next + half;
        word = (word + 1) * 0x9E3779B97F4A7C15u;
        word = (word ^ word >> 30) * 0xBF58476D1CE4E5B9u;
        word = (word ^ word >> 27) * 0x94D049BB133111EBu;
        flips.halves[half] = word ^ word >> 31;
    }
    return flips;
}

INLINE void shape_of(const Term *term, float scale, Floats out[ROWS]) {
    transform_signs(term->signs[term->next], flips_of(term), scale, out);
}

/* The term's next entry, which it then moves past. */
INLINE void decode(Term *term, Floats values[ROWS]) {
    uint32_t byte = term->scales[term->next], code = byte % MASKED;
    float scale = code == NOT_FINITE ? NAN : code ? float_of((code + term->floor) * SCALE_UNIT) : 0;
    shape_of(term, scale, values);
    if (byte >= MASKED && term->next_mask < term->masks)
        wipe(values, zeros_of(term->changes[term->next_mask++]));
    term->next++;
}

INLINE int32_t position(const Term *term) {
    return term->next < term->count ? term->positions[term->next] : INT32_MAX;
}

/* Where a block starts in the model. `tensor` moves on to the first that may hold it. */
INLINE int64_t seek(const Shard *shard, const Tensor **tensor, uint32_t block) {
    int64_t start = (((int64_t)(block / RUN) * shard->shards + shard->number) * RUN + block % RUN);
    while (*tensor < shard->end && (*tensor)->stop <= start * BLOCK) ++*tensor;
    return start * BLOCK;
}

INLINE int holds(const Shard *shard, const Tensor *tensor, int64_t start) {
    return tensor < shard->end && tensor->start <= start && start + BLOCK <= tensor->stop;
}

INLINE Place place_in(const Tensor *tensor, int64_t start, const float *gradient) {
    int64_t at = start - tensor->start;
    return (Place){(float *)(intptr_t)tensor->own + at, (float *)(intptr_t)tensor->agreed + at,
                   gradient ? gradient + tensor->flat + at : NULL};
}

/* Between the tensors and `spare`, for a block that no one tensor holds. */
FOR_EACH_PROCESSOR
static void copy_parts(const Shard *shard, const Tensor *tensor, int64_t start,
                       const float *gradient, float spare[3][BLOCK], int back) {
    if (!back) memset(spare, 0, 3 * sizeof *spare);
    for (; tensor < shard->end && tensor->start < start + BLOCK; tensor++) {
        int64_t from = most(start, tensor->start), at = from - start;
        size_t size = sizeof(float) * most(least(start + BLOCK, tensor->stop) - from, 0);
        Place part = place_in(tensor, from, gradient);
        if (back) memcpy(part.own, spare[0] + at, size), memcpy(part.agreed, spare[1] + at, size);
        else memcpy(spare[0] + at, part.own, size), memcpy(spare[1] + at, part.agreed, size);
        if (gradient) memcpy(spare[2] + at, part.gradient, size);
    }
}

INLINE Place open_block(const Shard *shard, const Tensor **tensor, uint32_t block,
                        const float *gradient, float spare[3][BLOCK]) {
    int64_t start = seek(shard, tensor, block);
    if (holds(shard, *tensor, start)) return place_in(*tensor, start, gradient);
    copy_parts(shard, *tensor, start, gradient, spare, 0);
    return (Place){spare[0], spare[1], spare[2]};
}

INLINE void fetch(const Shard *shard, const Tensor **tensor, uint32_t block,
                  const float *gradient) {
    int64_t start = seek(shard, tensor, block);
    if (!holds(shard, *tensor, start)) return;
    Place place = place_in(*tensor, start, gradient);
    UNROLL for (int at = 0; at < BLOCK; at += LINE) {
        __builtin_prefetch(place.own + at), __builtin_prefetch(place.agreed + at);
        if (gradient) __builtin_prefetch(place.gradient + at);
    }
}

INLINE void fetch_ahead(const Shard *shard, Term *term) {
    if (term->next + FETCH_AHEAD < term->count)
        fetch(shard, &term->fetched, term->positions[term->next + FETCH_AHEAD], NULL);
}

INLINE void add_terms(int32_t block, Term *terms, Term *end, Floats out[ROWS]) {
    for (Term *term = terms; term < end; term++) {
        while (position(term) < block) term->next_mask += term->scales[term->next++] >= MASKED;
        while (position(term) == block) {
            Floats values[ROWS];
            decode(term, values);
            EACH_ROW out[i] += term->to_own * values[i];
        }
    }
}

/* Returns the block's mask. */
INLINE Bits distance_of(Place place, int32_t block, Term *ahead, Term *end, Floats out[ROWS]) {
    EACH_ROW out[i] = ((Floats *)place.own)[i] - ((Floats *)place.agreed)[i];
    Bits zeros = has_zero(out) ? zeros_in(out) : (Bits){0};
    add_terms(block, ahead, end, out);
    if (any(zeros)) wipe(out, zeros);
    return zeros;
}

INLINE void move_mean(float *mean, float gain, float now) {
    float moved = *mean + gain * (now - *mean);
    if (isfinite(moved)) *mean = moved >= LEAST_MEAN ? moved : 0;
}

INLINE int is_seen(int32_t block, Turn turn, Books books) {
    float watched = books.watched[block];
    return watched > 0 || (watched == 0 && turn.first <= block && block < turn.stop);
}

FOR_EACH_PROCESSOR
static void survey_blocks(const Shard *shard, Term *ahead, Term *end, const float *gradient,
                          Turn turn, Books books, uint8_t *mask_bytes) {
    const Tensor *tensor = shard->first, *fetched = tensor;
    for (int32_t block = 0; gradient && block < shard->blocks; block++)
        books.energy[block] += books.growth[block], books.age[block]++, books.unseen[block]++;
    for (int32_t block = 0, next = 0, fetches = 0; block < shard->blocks; block++) {
        if (!is_seen(block, turn, books)) continue;
        for (; fetches <= FETCH_AHEAD && next < shard->blocks; next++)
            if (is_seen(next, turn, books)) fetch(shard, &fetched, next, gradient), fetches++;
        fetches--;
        float spare[3][BLOCK];
        Floats distance[ROWS];
        Place place = open_block(shard, &tensor, block, gradient, spare);
        Bits zeros = distance_of(place, block, ahead, end, distance), changes = changes_of(zeros);
        float now = energy(distance);
        if (gradient) {
            float squares = energy((Floats *)place.gradient), usual = books.steepness[block];
            float steps = books.unseen[block], grown = (now - books.surveyed[block]) / steps;
            if (!(squares < FITFUL * usual && usual < FITFUL * squares))
                books.watched[block] = WATCHED_STEPS;
            else if (books.watched[block] > 0) books.watched[block]--;
            move_mean(books.steepness + block, STEEPNESS_GAIN * steps, squares);
            move_mean(books.growth + block, GROWTH_GAIN, grown < 0 ? 0 : grown);
        }
        books.energy[block] = books.surveyed[block] = now, books.unseen[block] = 0;
        books.far[block] = now > FAR_SHARE * energy((Floats *)place.agreed);
        int bytes = 2 * any(zeros);
        for (int i = 0; bytes && i < BLOCK / 8; i++) bytes += changes.bytes[i] != 0;
        mask_bytes[block] = bytes;
    }
}

FOR_EACH_PROCESSOR
static float find_needs(int32_t blocks, Books books, int32_t *needs) {
    int64_t total = 0, steep = 0;
    for (int32_t block = 0; block < blocks; block++)
        total += bits_of(books.steepness[block]), steep += books.steepness[block] != 0;
    int32_t usual = total / most(steep, 1), largest = 0;
    for (int32_t block = 0; block < blocks; block++) {
        int32_t bits = bits_of(books.energy[block]) & INT32_MAX;
        int32_t weight = bits_of(books.steepness[block]);
        int32_t flattest = books.far[block] != 0 ? usual : usual - FLATTEST;
        uint32_t need = (uint32_t)bits + (weight > flattest ? weight : flattest) / 2;
        needs[block] = bits >= INFINITE ? LEVELS - 1 : bits ? need / LEVEL + 1 : 0;
        bits = bits < INFINITE ? bits : 0;
        largest = bits > largest ? bits : largest;
    }
    return float_of(largest);
}

/* Counts in `costs` the bits that each level takes, to find where the room runs out. */
FOR_EACH_PROCESSOR
static size_t choose_blocks(int32_t *needs, const uint8_t *mask_bytes, size_t blocks, int64_t room,
                            int entry_bits, int most_passes, int64_t *costs, int32_t *out,
                            size_t capacity) {
    int32_t last = 0, span = most_passes * PASS_LEVELS;
    for (size_t block = 0; block < blocks; block++) {
        needs[block] = least(most(needs[block], 0), LEVELS - 1);
        costs[needs[block]] += entry_bits + 8 * mask_bytes[block];
        last = most(last, needs[block]);
    }
    for (int32_t level = 0; level + span <= last; level++) costs[level] -= costs[level + span];
    for (; last > 0 && (costs[last] += costs[last + PASS_LEVELS]) <= room; last--)
        room -= costs[last];
    size_t count = 0;
    for (size_t block = 0; block < blocks; block++) {
        int32_t above = needs[block] - last;
        if (above < 0) continue;
        int passes = least((above + PASS_LEVELS - 1) / PASS_LEVELS, most_passes);
        if (last && above == passes * PASS_LEVELS && passes < most_passes)
            passes += (room -= entry_bits + 8 * mask_bytes[block]) >= 0;
        needs[block] = most(needs[block] - passes * PASS_LEVELS, 0);
        while (passes-- && count < capacity) out[count++] = block;
    }
    return count;
}

FOR_EACH_PROCESSOR
static void encode_blocks(const Shard *shard, Term *ahead, Term *out, float aim, Books books) {
    const Tensor *tensor = shard->first;
    for (int32_t block; (uint32_t)(block = position(out)) < (uint32_t)shard->blocks;) {
        float spare[3][BLOCK];
        Floats left[ROWS], rows[ROWS];
        Place place = open_block(shard, &tensor, block, NULL, spare);
        Bits zeros = distance_of(place, block, ahead, out, left);
        float before = energy(left), taken = 0, age = books.age[block];
        float longer = 1 + aim / (age > 1 ? age : 1);
        longer = longer < LONGEST_AIM ? longer : LONGEST_AIM;
        EACH_ROW left[i] *= longer;
        for (;;) {
            Bits flips = flips_of(out);
            fetch_ahead(shard, out);
            EACH_ROW rows[i] = mix_lanes(flipped(left[i], flips.rows[i]));
            mix_rows(rows);
            out->signs[out->next] = negatives_in(rows);
            EACH_ROW rows[i] = (Floats)((Ints)rows[i] & INT32_MAX);
            float sizes = add_up(rows), scale = sizes / (BLOCK * BLOCK);
            if (any(zeros)) {
                shape_of(out, 1, rows);
                wipe(rows, zeros);
                scale = sizes / most(energy(rows), 1);
                out->changes[out->next_mask] = changes_of(zeros);
            }
            int64_t code = ((int64_t)bits_of(scale) + SCALE_UNIT / 2) / SCALE_UNIT - out->floor;
            code = scale < LARGEST_SCALE ? least(most(code, 0), NOT_FINITE - 1) : NOT_FINITE;
            out->scales[out->next] = code + MASKED * any(zeros);
            taken += sizes * scale;
            if (out->next + 1 == out->count || out->positions[out->next + 1] != block) break;
            decode(out, rows);
            EACH_ROW left[i] -= rows[i];
        }
        out->next++, out->next_mask += any(zeros);
        taken *= 2 / longer - 1;
        books.energy[block] = before - taken > 0 ? before - taken : 0;
        books.surveyed[block] -= taken, books.age[block] = 0;
    }
}

INLINE void move(float *values, const Floats by[ROWS]) {
    /* Taking away zero leaves even a negative zero as it is. */
    EACH_ROW ((Floats *)values)[i] -= 0 - by[i];
}

FOR_EACH_PROCESSOR
static void land_blocks(const Shard *shard, Term *terms, Term *end) {
    for (const Tensor *tensor = shard->first;;) {
        int32_t block = INT32_MAX;
        for (Term *term = terms; term < end; term++) block = least(block, position(term));
        if (block == INT32_MAX) return;
        float spare[3][BLOCK];
        Floats to_own[ROWS], to_agreed[ROWS], values[ROWS];
        EACH_ROW to_own[i] = to_agreed[i] = (Floats){0};
        for (Term *term = terms; term < end; term++) {
            while (position(term) == block) {
                float own = term->to_own, agreed = term->to_agreed;
                fetch_ahead(shard, term);
                decode(term, values);
                EACH_ROW to_own[i] += own * values[i], to_agreed[i] += agreed * values[i];
            }
        }
        Place place = open_block(shard, &tensor, block, NULL, spare);
        move(place.own, to_own);
        move(place.agreed, to_agreed);
        if (place.own == spare[0])
            copy_parts(shard, tensor, seek(shard, &tensor, block), NULL, spare, 1);
    }
}

/* What every call but `choose` is given. The last term may be the entries to fill. */
typedef struct { Shard shard; Py_buffer table; Term *terms, *end; } Call;

static void *refused(void) {
    return PyErr_Format(PyExc_ValueError, "the arrays do not fit the shard or each other");
}

static void release(Py_buffer *buffers, int count) {
    while (count--) PyBuffer_Release(&buffers[count]);
}

static int add_term(Call *call, PyObject *entries, const char *format) {
    Term *term = call->end;
    Py_buffer *given = term->buffers;
    if (!PyArg_Parse(entries, format, &term->seed, &term->floor, given, given + 1, given + 2,
                     given + 3))
        return 0;
    call->end++;
    term->positions = given[0].buf, term->scales = given[1].buf, term->count = given[1].len;
    term->signs = given[2].buf, term->changes = given[3].buf;
    term->masks = given[3].len / sizeof(Bits), term->fetched = call->shard.first;
    return (given[0].len == 4 * given[1].len && given[2].len == 16 * given[1].len) || refused();
}

static int begin(Call *call, PyObject *shard, PyObject *terms) {
    PyObject *own, *agreed, *entries;
    Shard *part = &call->shard;
    Py_ssize_t count = PyList_Size(terms);
    if (count < 0 || !PyArg_Parse(shard, "(y*iiiOO)", &call->table, &part->number, &part->shards,
                                  &part->blocks, &own, &agreed))
        return 0;
    part->first = call->table.buf, part->end = part->first + call->table.len / sizeof(Tensor);
    if (!(call->end = call->terms = calloc(count + 1, sizeof(Term)))) return !!PyErr_NoMemory();
    for (Term *term = call->terms; term < call->terms + count; term++)
        if (!PyArg_Parse(PyList_GetItem(terms, term - call->terms), "(Off)", &entries,
                         &term->to_own, &term->to_agreed)
            || !add_term(call, entries, "(IIy*y*y*y*)"))
            return 0;
    return 1;
}

static PyObject *ended(Call *call, PyObject *result) {
    for (Term *term = call->terms; term < call->end; term++) release(term->buffers, 4);
    PyBuffer_Release(&call->table);
    free(call->terms);
    return result;
}

static int open_books(const Call *call, const Py_buffer *given, Books *books) {
    size_t blocks = call->shard.blocks;
    float *rows = given->buf;
    *books = (Books){rows, rows + blocks, rows + 2 * blocks, rows + 3 * blocks, rows + 4 * blocks,
                     rows + 5 * blocks, rows + 6 * blocks, rows + 7 * blocks};
    return (size_t)given->len == sizeof *books / sizeof rows * sizeof *rows * blocks;
}

static PyObject *measure(PyObject *Py_UNUSED(module), PyObject *args) {
    PyObject *shard, *ahead, *result = NULL;
    Py_buffer given[4], *gradient = given, *rows = given + 1, *masks = given + 2;
    Py_buffer *needs = given + 3;
    Turn turn;
    Books books;
    Call call = {0};
    if (!PyArg_ParseTuple(args, "OOz*(ii)w*w*w*", &shard, &ahead, gradient, &turn.first,
                          &turn.stop, rows, masks, needs))
        return NULL;
    if (begin(&call, shard, ahead)) {
        const Tensor *end = call.shard.end;
        int64_t values = end > call.shard.first ? end[-1].flat + end[-1].stop - end[-1].start : 0;
        int64_t blocks = call.shard.blocks;
        int valid = (!gradient->buf || gradient->len == 4 * values)
            && open_books(&call, rows, &books) && needs->len == 4 * blocks && masks->len == blocks;
        float largest = 0;
        Py_BEGIN_ALLOW_THREADS
        if (valid) {
            survey_blocks(&call.shard, call.terms, call.end, gradient->buf, turn, books,
                          masks->buf);
            largest = find_needs(blocks, books, needs->buf);
        }
        Py_END_ALLOW_THREADS
        result = valid ? PyFloat_FromDouble(largest) : refused();
    }
    release(given, 4);
    return ended(&call, result);
}

static PyObject *choose(PyObject *Py_UNUSED(module), PyObject *args) {
    Py_buffer given[3], *needs = given, *masks = given + 1, *out = given + 2;
    long long room;
    unsigned char entry_bits, most_passes;
    if (!PyArg_ParseTuple(args, "w*y*Lbbw*", needs, masks, &room, &entry_bits, &most_passes, out))
        return NULL;
    int64_t *costs = calloc(LEVELS + PASS_LEVELS, sizeof *costs);
    int valid = costs && needs->len == 4 * masks->len;
    size_t count = 0;
    Py_BEGIN_ALLOW_THREADS
    if (valid)
        count = choose_blocks(needs->buf, masks->buf, masks->len, room, entry_bits, most_passes,
                              costs, out->buf, out->len / 4);
    Py_END_ALLOW_THREADS
    release(given, 3);
    free(costs);
    return valid ? PyLong_FromSize_t(count) : refused();
}

static PyObject *encode(PyObject *Py_UNUSED(module), PyObject *args) {
    PyObject *shard, *ahead, *entries, *result = NULL;
    Py_buffer rows;
    Books books;
    float aim;
    Call call = {0};
    if (!PyArg_ParseTuple(args, "OOfw*O", &shard, &ahead, &aim, &rows, &entries)) return NULL;
    if (begin(&call, shard, ahead) && add_term(&call, entries, "(IIy*w*w*w*)")) {
        Term *out = call.end - 1;
        int valid = out->masks >= out->count && open_books(&call, &rows, &books);
        Py_BEGIN_ALLOW_THREADS
        if (valid) encode_blocks(&call.shard, call.terms, out, aim, books);
        Py_END_ALLOW_THREADS
        result = valid ? PyLong_FromSize_t(out->next_mask) : refused();
    }
    release(&rows, 1);
    return ended(&call, result);
}

static PyObject *land(PyObject *Py_UNUSED(module), PyObject *args) {
    PyObject *shard, *terms;
    Call call = {0};
    if (!PyArg_ParseTuple(args, "OO", &shard, &terms)) return NULL;
    if (!begin(&call, shard, terms)) return ended(&call, NULL);
    Py_BEGIN_ALLOW_THREADS
    land_blocks(&call.shard, call.terms, call.end);
    Py_END_ALLOW_THREADS
    return ended(&call, Py_NewRef(Py_None));
}

#include "_payload.h"

static PyMethodDef methods[] = {
    {"pack", pack, METH_VARARGS, "pack(entries, blocks)"},
    {"unpack", unpack, METH_VARARGS, "unpack(payload, blocks)"},
    {"measure", measure, METH_VARARGS, "measure(shard, ahead, gradient, turn, ...)"},
    {"choose", choose, METH_VARARGS, "choose(needs, masks, room, entry_bits, most_passes, out)"},
    {"encode", encode, METH_VARARGS, "encode(shard, ahead, aim, books, entries)"},
    {"land", land, METH_VARARGS, "land(shard, terms)"},
    {NULL, NULL, 0, NULL},
};

static struct PyModuleDef definition = {
    .m_base = PyModuleDef_HEAD_INIT, .m_name = "_blocks", .m_methods = methods};

PyMODINIT_FUNC PyInit__blocks(void) {
    if (!prepare_rows()) return PyErr_Format(PyExc_ImportError, "this processor has no AVX-512");
    return PyModule_Create(&definition);
}
