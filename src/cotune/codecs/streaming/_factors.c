/* The passes over a tile. factors.py states and explains them in numpy.
 *
 * Products may be fused here. Those of a landing are exact, so it gives the same bits either way.
 */
#define Py_LIMITED_API 0x030B0000
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <math.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>

#define INLINE static inline __attribute__((always_inline))
#define EACH(i, count) _Pragma("GCC unroll 8") for (int i = 0; i < (count); i++)
#define AT(pointer) (*(Floats *)(pointer))
#ifdef __x86_64__
#define WITH_AVX2 __attribute__((target("avx2,fma")))
#define HAS_AVX2 (__builtin_cpu_supports("avx2") && __builtin_cpu_supports("fma"))
#else
#define WITH_AVX2
#define HAS_AVX2 0
#endif

enum { LANES = 8, STRIP = 64, GROUP = 4, TOP_LEVEL = 15, MOST_FACTORS = 128, SURVEY_STEPS = 8 };
enum { HOLED_STEPS = 4, LEAST_SCALE = 27 << 7, MOST_SCALE = 180 << 7 };
static const float STEP = 1.25f, STEEPNESS_GAIN = 0.16f, FAR_SHARE = 0.25f, FLATTEST = 1 / 32.f;
static const float LEAST_ENERGY = 1e-24f, MOST_ENERGY = 1e16f, NEGLIGIBLE = 1e-6f;

typedef float Floats __attribute__((vector_size(4 * LANES), aligned(4), may_alias));
typedef int32_t Ints __attribute__((vector_size(4 * LANES), aligned(4), may_alias));
/* Rows are padded with zeros to two vectors, and an odd number of them is followed by one more. */
typedef struct { float *values; size_t rows, width, stride; } Matrix;
typedef struct { const uint8_t *bytes; size_t size; float share; int is_own; } Factor;
typedef struct {
    float *own, *agreed, *memory;
    size_t rows, width, count;
    Factor *factors;
} Tile;
typedef struct {
    const float *gradient;
    float *steepness, *idle, *holed, usual, stretch, energy, gains[MOST_FACTORS];
    int turn, wanted, found;
    uint8_t *out, *ends[MOST_FACTORS];
} Search;

INLINE size_t padded(size_t count, size_t unit) { return (count + unit - 1) / unit * unit; }
INLINE float *row(Matrix matrix, size_t number) { return matrix.values + number * matrix.stride; }
INLINE float most(float a, float b) { return a > b ? a : b; }

INLINE float add_lanes(Floats v) {
    v += (Floats){v[4], v[5], v[6], v[7], v[0], v[1], v[2], v[3]};
    v += (Floats){v[2], v[3], v[0], v[1], v[6], v[7], v[4], v[5]};
    return v[0] + v[1];
}

INLINE float dot(const float *a, const float *b, size_t count) {
    Floats sums[2] = {{0}};
    for (size_t at = 0; at < count; at += 2 * LANES)
        EACH(i, 2) sums[i] += AT(a + at + i * LANES) * AT(b + at + i * LANES);
    return add_lanes(sums[0] + sums[1]);
}

INLINE void add_scaled(float *to, float scale, const float *values, size_t count) {
    for (size_t at = 0; at < count; at += LANES) AT(to + at) += scale * AT(values + at);
}

/* An odd number of cache lines apart, so that rows do not evict each other. */
INLINE size_t stride_of(size_t width) { return padded(width, 16) | 16; }

INLINE Matrix take(float **memory, size_t rows, size_t width, int is_zero) {
    Matrix matrix = {*memory, rows, padded(width, 16), stride_of(width)};
    *memory += (rows + 1) * matrix.stride;
    float *zeros = is_zero ? matrix.values : row(matrix, rows);
    memset(zeros, 0, sizeof(float) * (*memory - zeros));
    return matrix;
}

/* Each of a group's vectors times the transpose of `matrix`. */
INLINE void across(Matrix matrix, Matrix group, float sign, Matrix out) {
    for (size_t first = 0; first < matrix.rows; first += 2) {
        Floats sums[2][GROUP] = {{{0}}};
        for (size_t at = 0; at < matrix.width; at += LANES)
            EACH(i, 2) EACH(k, GROUP)
                sums[i][k] += AT(row(matrix, first + i) + at) * AT(row(group, k) + at);
        EACH(i, 2) EACH(k, GROUP) row(out, k)[first + i] = sign * add_lanes(sums[i][k]);
    }
}

/* Adds each of a group's vectors times `matrix`. */
INLINE void add_down(Matrix matrix, Matrix group, Matrix out) {
    for (size_t first = 0; first < matrix.rows; first += 16) {
        size_t stop = first + 16 < matrix.rows ? first + 16 : matrix.rows;
        for (size_t at = 0; at < matrix.width; at += 2 * LANES) {
            Floats sums[2][GROUP];
            EACH(i, 2) EACH(k, GROUP) sums[i][k] = AT(row(out, k) + at + i * LANES);
            for (size_t r = first; r < stop; r++)
                EACH(i, 2) EACH(k, GROUP)
                    sums[i][k] += row(group, k)[r] * AT(row(matrix, r) + at + i * LANES);
            EACH(i, 2) EACH(k, GROUP) AT(row(out, k) + at + i * LANES) = sums[i][k];
        }
    }
}

INLINE void orthonormalise(Matrix group) {
    for (int k = 0; k < GROUP; k++) {
        float *vector = row(group, k), before = dot(vector, vector, group.width);
        for (int j = 0; j < k; j++)
            add_scaled(vector, -dot(vector, row(group, j), group.width), row(group, j), group.width);
        float left = dot(vector, vector, group.width);
        float scale = left > most(NEGLIGIBLE * NEGLIGIBLE * before, 1e-36f) ? 1 / sqrtf(left) : 0;
        for (size_t at = 0; at < group.width; at += LANES) AT(vector + at) *= scale;
    }
}

INLINE void quantise(const float *vector, size_t count, float *levels) {
    int32_t largest = 0;
    for (size_t at = 0; at < count; at++) {
        int32_t bits;
        memcpy(&bits, vector + at, 4), bits &= INT32_MAX, largest = bits > largest ? bits : largest;
    }
    float top = (union { int32_t i; float f; }){.i = largest}.f;
    float step = most(STEP * sqrtf(dot(vector, vector, count) / count), top / TOP_LEVEL);
    float scale = step > 1e-30f ? 1 / step : 0;
    for (size_t at = 0; at < count; at += LANES)
        AT(levels + at) = (AT(vector + at) * scale + 0x1.8p23f) - 0x1.8p23f;
}

INLINE size_t put_levels(const float *levels, size_t count, uint8_t *out) {
    uint64_t word = 0;
    size_t bits = 0, size = 0;
    for (size_t at = 0; at < count; at++) {
        int level = levels[at];
        bits += (2 * abs(level) - (level > 0)) & 31, word |= (uint64_t)1 << bits++;
        memcpy(out + size, &word, 8), size += bits / 8, word >>= bits & ~7, bits &= 7;
    }
    return size + (bits > 0);
}

/* Returns the bytes that it has read. */
INLINE size_t get_levels(const uint8_t *bytes, size_t size, float scale, float *out, size_t count) {
    float values[32];
    for (int run = 0; run < 32; run++) values[run] = scale * (run & 1 ? (run + 1) / 2 : -run / 2);
    size_t at = 0, next = 0;
    for (size_t start = 0; start < size; start += 8) {
        uint64_t word = 0;
        if (start + 8 <= size) memcpy(&word, bytes + start, 8);
        else memcpy(&word, bytes + start, size - start);
        for (; word; word &= word - 1) {
            size_t mark = 8 * start + __builtin_ctzll(word);
            out[at++] = values[(mark - next) & 31], next = mark + 1;
            if (at == count) return mark / 8 + 1;
        }
    }
    return size;
}

/* Into zeros. */
INLINE void decode(const Tile *tile, Factor factor, float *left, float *right) {
    if (factor.size < 2) return;
    uint32_t code = factor.bytes[0] | factor.bytes[1] << 8;
    if (code < LEAST_SCALE || code > MOST_SCALE) return;
    float scale = (union { uint32_t i; float f; }){.i = code << 16}.f;
    size_t used = 2 + get_levels(factor.bytes + 2, factor.size - 2, scale, left, tile->rows);
    get_levels(factor.bytes + used, factor.size - used, 1, right, tile->width);
}

/* Fills in the distance, and each row's weight and need. False if factors cannot serve the tile. */
INLINE int survey(const Tile *tile, Search *search, Matrix distance, Matrix notes, float *moved) {
    float *weights = row(notes, 0), *needs = row(notes, 1), *counts = row(notes, 2);
    size_t width = tile->width, whole = width / LANES * LANES, columns = 0;
    for (size_t r = 0; r < tile->rows; r++) {
        const float *own = tile->own + r * width, *agreed = tile->agreed + r * width;
        float *out = row(distance, r), size = 0;
        Floats squares = {0}, sizes = {0};
        Ints count = {0};
        for (size_t at = whole; at < distance.width; at++) {
            out[at] = at < width ? own[at] - agreed[at] : 0;
            size += at < width ? agreed[at] * agreed[at] : 0;
        }
        for (size_t at = 0; at < width; at += LANES) {
            if (at < whole) {
                __builtin_prefetch(own + at + 512), __builtin_prefetch(agreed + at + 512);
                AT(out + at) = AT(own + at) - AT(agreed + at);
                sizes += AT(agreed + at) * AT(agreed + at);
            }
            Floats values = AT(out + at);
            squares += values * values, count -= values != 0, *(Ints *)(moved + at) |= values != 0;
        }
        if (r % SURVEY_STEPS == (size_t)search->turn) {
            const float *gradient = search->gradient + r * width;
            Floats slopes = {0};
            Ints zeros = {0};
            for (size_t at = 0; at < whole; at += LANES) {
                __builtin_prefetch(gradient + at + SURVEY_STEPS * width);
                slopes += AT(gradient + at) * AT(gradient + at), zeros -= AT(gradient + at) == 0;
            }
            float idle = add_lanes(__builtin_convertvector(zeros, Floats)) / whole;
            float steep = search->steepness[r];
            steep += STEEPNESS_GAIN * (add_lanes(slopes) / whole - steep);
            if (isfinite(steep)) search->steepness[r] = steep >= 1e-30f ? steep : 0;
            search->idle[r] = idle;
        }
        search->energy += needs[r] = add_lanes(squares);
        int is_far = needs[r] > FAR_SHARE * (size + add_lanes(sizes));
        weights[r] = most(sqrtf(search->steepness[r]) / search->usual, is_far ? 1 : FLATTEST);
        weights[r] = weights[r] < 1 / NEGLIGIBLE ? weights[r] : 1 / NEGLIGIBLE;
        counts[r] = add_lanes(__builtin_convertvector(count, Floats));
    }
    for (size_t at = 0; at < width; at++) columns += moved[at] != 0;
    int fits = !columns || (LEAST_ENERGY < search->energy && search->energy < MOST_ENERGY);
    for (size_t r = 0; r < tile->rows; r++) {
        int is_holed = 0 < counts[r] && counts[r] < columns;
        search->holed[r] = is_holed * (search->holed[r] + 1);
        fits &= search->holed[r] < HOLED_STEPS;
        weights[r] *= counts[r] && !is_holed, needs[r] *= weights[r];
    }
    return fits;
}

static size_t search_floats(size_t rows, size_t width, size_t factors) {
    return (rows + factors + 12) * stride_of(width) + (factors + 18) * stride_of(rows)
        + 5 * stride_of(factors);
}

INLINE int search_tile(const Tile *tile, Search *search) {
    size_t rows = tile->rows, width = tile->width, room = tile->count + search->wanted;
    float *memory = tile->memory;
    Matrix distance = take(&memory, rows, width, 0), notes = take(&memory, 3, rows, 1);
    if (!survey(tile, search, distance, notes, take(&memory, 1, width, 1).values)) return 0;
    /* The factors so far. They are taken out of each product, and not out of the distance. */
    Matrix lefts = take(&memory, room, rows, 1), rights = take(&memory, room, width, 1);
    Matrix left = take(&memory, GROUP, rows, 1), right = take(&memory, GROUP, width, 1);
    Matrix parts = take(&memory, GROUP, room, 1);
    float *weights = row(notes, 0), *needs = row(notes, 1), total = 0;
    for (size_t r = 0; r < rows; r++) total += needs[r];
    for (size_t n = 0; n < tile->count && search->wanted; n++)
        decode(tile, tile->factors[n], row(lefts, n), row(rights, n));

    uint8_t *out = search->out;
    for (size_t known = tile->count; known < room; known += GROUP) {
        lefts.rows = rights.rows = known;
        for (int k = 0; k < GROUP; k++) {
            size_t best = 0;
            float need = -1;
            for (size_t r = k; r < rows; r += GROUP)
                if (needs[r] > need) need = needs[best = r];
            float *start = memcpy(row(right, k), search->gradient + best * width, 4 * width);
            float energy = dot(start, start, width);
            if (!(LEAST_ENERGY < energy && energy < MOST_ENERGY))
                memcpy(start, row(distance, best), 4 * width);
            needs[best] = 0;
        }
        for (int is_last = 0; is_last < 2; is_last++) {
            orthonormalise(right);
            across(distance, right, 1, left);
            across(rights, right, -1, parts), add_down(lefts, parts, left);
            orthonormalise(left);
            for (int k = 0; k < GROUP; k++) {
                float *vector = is_last ? row(lefts, known + k) : row(left, k);
                if (is_last) quantise(row(left, k), rows, vector);
                for (size_t at = 0; at < rows; at += LANES) {
                    *(Ints *)(vector + at) &= AT(weights + at) != 0;
                    AT(row(left, k) + at) = AT(vector + at) * AT(weights + at);
                }
                memset(row(right, k), 0, sizeof(float) * right.width);
            }
            add_down(distance, left, right);
            across(lefts, left, -1, parts), add_down(rights, parts, right);
        }
        for (size_t k = 0, n = known; k < GROUP; k++, n++) {
            float *u = row(lefts, n), *v = row(rights, n), *fitted = row(right, k);
            for (size_t j = known; j < n; j++)
                add_scaled(fitted, -dot(row(left, k), row(lefts, j), rows), row(rights, j), width);
            quantise(fitted, width, v);
            float along = dot(fitted, v, width);
            float scale = along / (dot(row(left, k), u, rows) * dot(v, v, width));
            uint32_t code = (union { float f; uint32_t i; }){.f = scale * search->stretch}.i;
            code = (code + 0x8000) >> 16;
            if (along * scale > NEGLIGIBLE * total && LEAST_SCALE <= code && code <= MOST_SCALE) {
                *out++ = code, *out++ = code >> 8;
                out += put_levels(u, rows, out), out += put_levels(v, width, out);
                search->gains[search->found] = along * scale, search->ends[search->found++] = out;
            } else scale = 0;
            for (size_t at = 0; at < rows; at += LANES) AT(u + at) *= scale;
        }
    }
    return 1;
}

/* The sum of the `rights` times their weights, in order, over a strip of columns. */
INLINE void combine(const float *weights, const float **rights, size_t count, size_t at,
                    float out[STRIP]) {
    Floats sums[STRIP / LANES] = {{0}};
    for (size_t n = 0; n < count; n++)
        EACH(i, STRIP / LANES) sums[i] += weights[n] * AT(rights[n] + at + i * LANES);
    EACH(i, STRIP / LANES) AT(out + i * LANES) = sums[i];
}

INLINE void move(float *restrict own, float *restrict agreed, float moves[2][STRIP], size_t count) {
    /* Taking away zero leaves even a negative zero as it is. */
    for (size_t i = 0; i < count; i++)
        agreed[i] -= 0 - moves[0][i], own[i] -= moves[1][i] - moves[0][i];
}

static size_t land_floats(size_t rows, size_t width, size_t factors) {
    return (factors + 1) * (stride_of(rows) + stride_of(padded(width, STRIP)) + 6);
}

INLINE void land_tile(const Tile *tile) {
    size_t count = tile->count, width = tile->width;
    float *memory = tile->memory;
    Matrix lefts = take(&memory, count, tile->rows, 1);
    Matrix rights = take(&memory, count, padded(width, STRIP), 1);
    /* A row's factors that are not zero: all pods' by their shares, and then this pod's whole. */
    const float **vectors = (const float **)memory;
    float *weights = (float *)(vectors + 2 * count);
    for (size_t n = 0; n < count; n++)
        decode(tile, tile->factors[n], row(lefts, n), row(rights, n));
    for (size_t r = 0; r < tile->rows; r++) {
        size_t all = 0, own = count;
        for (size_t n = 0; n < count; n++) {
            float weight = row(lefts, n)[r];
            union { float f; uint32_t i; } shared = {.f = weight * tile->factors[n].share};
            shared.i &= ~15u;
            weights[all] = shared.f, weights[own] = weight;
            vectors[all] = vectors[own] = row(rights, n);
            all += weight != 0, own += (weight != 0) & tile->factors[n].is_own;
        }
        for (size_t at = 0; all && at < width; at += STRIP) {
            float moves[2][STRIP], *mine = tile->own + r * width + at;
            float *ours = tile->agreed + r * width + at;
            EACH(i, 4) __builtin_prefetch(mine + 512 + 16 * i), __builtin_prefetch(ours + 512 + 16 * i);
            combine(weights, vectors, all, at, moves[0]);
            combine(weights + count, vectors + count, own - count, at, moves[1]);
            if (at + STRIP <= width) move(mine, ours, moves, STRIP);
            else move(mine, ours, moves, width - at);
        }
    }
}

WITH_AVX2 static int search_with_avx2(Tile *tile, Search *search) { return search_tile(tile, search); }
WITH_AVX2 static void land_with_avx2(Tile *tile) { land_tile(tile); }

static void *refused(void) {
    return PyErr_Format(PyExc_ValueError, "the arrays do not fit the tile or each other");
}

/* The tuple of terms keeps their bytes alive. */
static int open_tile(Tile *tile, const Py_buffer *weights, Py_ssize_t width, PyObject *terms) {
    size_t size = weights->len;
    if (width < LANES || !size || size / 4 % width || weights[1].len != weights->len)
        return !!refused();
    *tile = (Tile){weights[0].buf, weights[1].buf, NULL, size / 4 / width, width, PyTuple_Size(terms)};
    if (!(tile->factors = calloc(tile->count + 1, sizeof(Factor)))) return !!PyErr_NoMemory();
    for (size_t n = 0; n < tile->count; n++) {
        Factor *it = tile->factors + n;
        if (!PyArg_Parse(PyTuple_GetItem(terms, n), "(y#fp)", &it->bytes, &it->size, &it->share,
                         &it->is_own))
            return 0;
    }
    return 1;
}

static void *allocate(Tile *tile, size_t floats) {
    char *memory = malloc(sizeof(float) * floats + 64);
    tile->memory = (float *)padded((uintptr_t)memory, 64);
    return memory ? memory : (void *)PyErr_NoMemory();
}

static PyObject *found_by(const Search *search) {
    PyObject *found = PyList_New(search->found);
    for (int n = 0; found && n < search->found; n++) {
        const uint8_t *start = n ? search->ends[n - 1] : search->out;
        Py_ssize_t size = search->ends[n] - start;
        PyObject *pair = Py_BuildValue("dy#", (double)search->gains[n] / size, start, size);
        if (!pair || PyList_SetItem(found, n, pair)) Py_CLEAR(found);
    }
    return found;
}

static PyObject *search(PyObject *Py_UNUSED(module), PyObject *args) {
    Py_buffer given[4], *gradient = given + 2, *books = given + 3;
    PyObject *ahead, *result = NULL;
    Py_ssize_t width;
    Tile tile = {0};
    Search it = {0};
    void *memory = NULL;
    if (!PyArg_ParseTuple(args, "y*y*nO!y*w*iiff", given, given + 1, &width, &PyTuple_Type, &ahead,
                          gradient, books, &it.turn, &it.wanted, &it.usual, &it.stretch))
        return NULL;
    int valid = open_tile(&tile, given, width, ahead);
    size_t rows = tile.rows, floats = search_floats(rows, width, tile.count + it.wanted);
    valid = valid && ((gradient->len == given->len && it.wanted % GROUP == 0
                       && (size_t)books->len == 12 * rows && (unsigned)it.wanted <= MOST_FACTORS)
                      || refused());
    if (valid && (memory = allocate(&tile, floats + it.wanted * (rows + width + 4)))) {
        it.gradient = gradient->buf, it.out = (uint8_t *)(tile.memory + floats);
        it.steepness = books->buf, it.idle = it.steepness + rows, it.holed = it.idle + rows;
        Py_BEGIN_ALLOW_THREADS
        valid = HAS_AVX2 ? search_with_avx2(&tile, &it) : search_tile(&tile, &it);
        Py_END_ALLOW_THREADS
        double roots = 0, idle = 0;
        for (size_t r = 0; r < rows; r++) roots += sqrtf(it.steepness[r]), idle += it.idle[r];
        PyObject *found = valid ? found_by(&it) : Py_NewRef(Py_None);
        result = found ? Py_BuildValue("Nddd", found, it.energy, roots / rows, idle / rows) : NULL;
    }
    free(memory), free(tile.factors);
    for (int n = 0; n < 4; n++) PyBuffer_Release(given + n);
    return result;
}

static PyObject *land(PyObject *Py_UNUSED(module), PyObject *args) {
    Py_buffer given[2];
    PyObject *terms, *result = NULL;
    Py_ssize_t width;
    Tile tile = {0};
    void *memory = NULL;
    if (!PyArg_ParseTuple(args, "w*w*nO!", given, given + 1, &width, &PyTuple_Type, &terms))
        return NULL;
    if (open_tile(&tile, given, width, terms)
        && (memory = allocate(&tile, land_floats(tile.rows, width, tile.count)))) {
        Py_BEGIN_ALLOW_THREADS
        HAS_AVX2 ? land_with_avx2(&tile) : land_tile(&tile);
        Py_END_ALLOW_THREADS
        result = Py_NewRef(Py_None);
    }
    free(memory), free(tile.factors), PyBuffer_Release(given), PyBuffer_Release(given + 1);
    return result;
}

static PyMethodDef methods[] = {
    {"search", search, METH_VARARGS, "search(own, agreed, width, ahead, gradient, books, ...)"},
    {"land", land, METH_VARARGS, "land(own, agreed, width, terms)"},
    {NULL, NULL, 0, NULL},
};

static struct PyModuleDef definition = {
    .m_base = PyModuleDef_HEAD_INIT, .m_name = "_factors", .m_methods = methods};

PyMODINIT_FUNC PyInit__factors(void) { return PyModule_Create(&definition); }
