/* Products of thin matrices, and the factoring of factors.py. */
enum { TILE_ROWS = LANES == 16 ? 8 : 4, TILE_VECTORS = 3, DEPTH_BLOCK = 32, LARGEST_WEIGHT = 255 };
static const float RIDGE = 1e-4f, START_NOISE = 0x1p-8f;

/* Its rows are padded with zeros. */
typedef struct {
    float *data;
    Size rows, stride;
} Matrix;

/* Entry (i, k) is `data[i * row_step + k * depth_step]`, so that it can stand for a transpose. */
typedef struct {
    const float *data;
    Size row_step, depth_step;
} Strided;

typedef struct {
    int rank, unit;
    uint8_t weights[LARGEST_RANK];
    Matrix left, right, weighed;
} Factors;

static Matrix take_matrix(Arena *arena, Size rows, Size columns) {
    return (Matrix){take_filled(arena, 4 * rows * padded(columns), 0), rows, padded(columns)};
}

INLINE float *row_of(Matrix matrix, Size row) { return matrix.data + row * matrix.stride; }
INLINE Strided by_rows(Matrix matrix) { return (Strided){matrix.data, matrix.stride, 1}; }

INLINE void multiply_tile(float *out, Strided a, const float *b, Size stride, Size depth,
                          int adding, const int rows, const int vectors) {
    Floats sums[TILE_ROWS][TILE_VECTORS];
    UNROLL for (int i = 0; i < rows; i++) UNROLL for (int j = 0; j < vectors; j++) sums[i][j] =
        adding ? FLOATS(out + i * stride + j * LANES) : all(0);
    for (Size k = 0; k < depth; k++, b += stride, a.data += a.depth_step) {
        Floats across[TILE_VECTORS];
        UNROLL for (int j = 0; j < vectors; j++) across[j] = FLOATS(b + j * LANES);
        UNROLL for (int i = 0; i < rows; i++) UNROLL for (int j = 0; j < vectors; j++) sums[i][j] =
            fused(all(a.data[i * a.row_step]), across[j], sums[i][j]);
    }
    UNROLL for (int i = 0; i < rows; i++) UNROLL for (int j = 0; j < vectors; j++)
        FLOATS(out + i * stride + j * LANES) = sums[i][j];
}

INLINE void multiply_rows(float *out, Strided a, Matrix b, int adding, const int rows) {
    Size j = 0, left = b.stride / LANES;
    for (; left > 4 || left == 3; j += 3 * LANES, left -= 3)
        multiply_tile(out + j, a, b.data + j, b.stride, b.rows, adding, rows, 3);
    for (; left > 1; j += 2 * LANES, left -= 2)
        multiply_tile(out + j, a, b.data + j, b.stride, b.rows, adding, rows, 2);
    if (left) multiply_tile(out + j, a, b.data + j, b.stride, b.rows, adding, rows, 1);
}

/* Writes or adds `a @ b` to `out`, whose stride is that of `b`. */
static void multiply(Matrix out, Strided a, Matrix b, int adding) {
    for (Size i = 0, rows; i < out.rows; i += rows, a.data += rows * a.row_step) {
        rows = out.rows - i >= TILE_ROWS ? TILE_ROWS : out.rows - i >= 4 ? 4 : 1;
        if (rows == TILE_ROWS) multiply_rows(row_of(out, i), a, b, adding, TILE_ROWS);
        else if (rows == 4) multiply_rows(row_of(out, i), a, b, adding, 4);
        else multiply_rows(row_of(out, i), a, b, adding, 1);
    }
}

/* `thin @ tall`, in blocks of `tall` that stay in the cache. */
static Matrix project(Arena *arena, Size rows, Strided thin, Matrix tall) {
    Matrix out = {take(arena, 4 * rows * tall.stride), rows, tall.stride};
    for (Size k = 0; k < tall.rows; k += DEPTH_BLOCK, thin.data += DEPTH_BLOCK * thin.depth_step) {
        Matrix block = {row_of(tall, k), MIN(DEPTH_BLOCK, tall.rows - k), tall.stride};
        multiply(out, thin, block, k > 0);
    }
    return out;
}

static void transpose(Matrix out, Matrix in) {
    for (Size start = 0; start < in.rows; start += PAD)
        for (Size j = 0; j < out.rows; j++)
            for (Size i = start; i < MIN(start + PAD, in.rows); i++)
                row_of(out, j)[i] = row_of(in, i)[j];
}

static float energy_of(const float *values, Size count) {
    Floats sum = {0};
    for (Size j = 0; j < count; j += LANES) sum += FLOATS(values + j) * FLOATS(values + j);
    return total(sum);
}

static float peak_of(const float *values, Size count) {
    Ints peak = {0};
    for (Size j = 0; j < count; j += LANES) peak = most_ints(peak, INTS(values + j) & INT32_MAX);
    return from_bits(largest(peak));
}

INLINE void dots(float *out, const float *row, const float *others, Size stride, const int count) {
    Floats sums[8] = {0};
    for (Size j = 0; j < stride; j += LANES)
        UNROLL for (int k = 0; k < count; k++) sums[k] =
            fused(FLOATS(row + j), FLOATS(others + k * stride + j), sums[k]);
    UNROLL for (int k = 0; k < count; k++) out[k] = total(sums[k]);
}

INLINE void remove_parts(float *row, const float *others, Size stride, const int count) {
    float parts[8];
    dots(parts, row, others, stride, count);
    for (Size j = 0; j < stride; j += LANES) {
        Floats rest = FLOATS(row + j);
        UNROLL for (int k = 0; k < count; k++) rest =
            fused(all(-parts[k]), FLOATS(others + k * stride + j), rest);
        FLOATS(row + j) = rest;
    }
}

/* Gram-Schmidt. Returns the rows before the first that adds nothing to their span. */
static Size orthonormalise(Matrix matrix) {
    Size stride = matrix.stride;
    for (Size i = 0; i < matrix.rows; i++) {
        float *row = row_of(matrix, i), before, energy = energy_of(row, stride);
        int passes = 0;
        /* Where little is left, much of that is rounding error, and a second pass removes it. */
        do {
            if (passes++ == 2 || !(energy > 1e-20f && energy < INFINITY)) return i;
            Size k = 0;
            for (; k + 8 <= i; k += 8) remove_parts(row, row_of(matrix, k), stride, 8);
            for (; k + 3 <= i; k += 3) remove_parts(row, row_of(matrix, k), stride, 3);
            for (; k < i; k++) remove_parts(row, row_of(matrix, k), stride, 1);
            before = energy, energy = energy_of(row, stride);
        } while (energy < 1e-4f * before);
        float inverse = 1 / sqrtf(energy);
        for (Size j = 0; j < stride; j += LANES) FLOATS(row + j) *= inverse;
    }
    return matrix.rows;
}

/* Adds up every so many of a row's values, for the start of the search. */
INLINE void fold_row(float *out, Size period, const float *row, Size count) {
    for (Size k = 0; k < period; k += LANES) {
        Floats sum = {0};
        for (Size j = k; j < count; j += period) sum += FLOATS(row + j);
        FLOATS(out + k) = sum;
    }
}

/* `tall` has the folded rows, and is overwritten. */
static void find_directions(Arena *arena, Matrix even, Matrix tall, Matrix *found,
                            float *strengths) {
    /* Without some noise, the search would end at the first fold of dead columns. */
    Size rank = found->rows, count = tall.rows * tall.stride;
    uint8_t *random = take(arena, count);
    random_bytes(random, 1, 0, count);
    for (Size j = 0; j < count; j += LANES)
        FLOATS(tall.data + j) += to_floats(widen(random + j) - 128) * START_NOISE;
    Matrix right = project(arena, rank, (Strided){tall.data, 1, tall.stride}, even);
    found->rows = right.rows = orthonormalise(right);
    Matrix across = take_matrix(arena, even.stride, rank);
    transpose(across, right);
    multiply(tall, by_rows(even), across, 0);
    transpose(*found, tall);
    for (Size k = 0; k < found->rows; k++)
        strengths[k] = energy_of(row_of(*found, k), found->stride);
    found->rows = orthonormalise(*found);
    memset(strengths + found->rows, 0, 4 * (rank - found->rows));
}

/* The largest of `weights @ factor**2`. */
static float weighted_peak(Matrix factor, const float *weights) {
    Floats peak = {0};
    for (Size j = 0; j < factor.stride; j += LANES) {
        Floats sum = {0};
        for (Size k = 0; k < factor.rows; k++)
            sum += FLOATS(row_of(factor, k) + j) * FLOATS(row_of(factor, k) + j) * weights[k];
        peak = most(peak, sum);
    }
    return from_bits(largest((Ints)peak));
}

static int is_exact(const Factors *factors) {
    int64_t bound = 1;
    for (int side = 0; side < 2; side++) {
        Matrix factor = side ? factors->left : factors->right;
        Ints peak = {0};
        for (Size j = 0; j < factor.stride; j += LANES) {
            Ints sum = {0};
            for (Size k = 0; k < factor.rows; k++) {
                Floats entries = FLOATS(row_of(factor, k) + j);
                sum += nearest(entries * entries * (float)factors->weights[k]);
            }
            peak = most_ints(peak, sum);
        }
        bound *= largest(peak);
    }
    return bound <= EXACT_PRODUCT;
}

static void round_row(Matrix matrix, Size i, float step) {
    float *row = row_of(matrix, i), inverse = 1 / step;
    for (Size j = 0; j < matrix.stride; j += LANES)
        FLOATS(row + j) = to_floats(nearest(within(FLOATS(row + j) * inverse, LARGEST_LEVEL)));
}

/* Gauss-Jordan, in place. The matrix is positive definite, so it needs no pivoting. */
static void invert(Matrix matrix) {
    for (Size k = 0; k < matrix.rows; k++) {
        float *pivot = row_of(matrix, k), inverse = 1 / pivot[k], times[LARGEST_RANK];
        for (Size i = 0; i < matrix.rows; i++)
            times[i] = -row_of(matrix, i)[k], row_of(matrix, i)[k] = i == k;
        for (Size j = 0; j < matrix.stride; j += LANES) FLOATS(pivot + j) *= inverse;
        for (Size i = 0; i < matrix.rows; i++)
            for (Size j = 0; i != k && j < matrix.stride; j += LANES)
                FLOATS(row_of(matrix, i) + j) += FLOATS(pivot + j) * times[i];
    }
}

/* It rounds `left` in place. */
static Factors fit(Arena *arena, Matrix even, Matrix left, const float *strengths, float grid) {
    Factors fitted = {.rank = left.rows, .left = left};
    if (!left.rows) return fitted;
    float steps[LARGEST_RANK], inverses[LARGEST_RANK], widest = 0;
    Matrix gram = take_matrix(arena, left.rows, left.rows);
    for (Size i = 0, k; i < left.rows; i++) {
        float *row = row_of(left, i), *out = row_of(gram, i);
        float step = fminf(grid / sqrtf(strengths[i]), 1.5f / sqrtf(even.rows));
        round_row(left, i, fmaxf(step, peak_of(row, left.stride) / LARGEST_LEVEL));
        for (k = 0; k + 4 <= i + 1; k += 4) dots(out + k, row, row_of(left, k), left.stride, 4);
        for (; k <= i; k++) dots(out + k, row, row_of(left, k), left.stride, 1);
        for (k = 0; k < i; k++) row_of(gram, k)[i] = out[k];
        steps[i] = grid / sqrtf(out[i]);
        out[i] *= 1 + RIDGE;
    }
    invert(gram);
    Matrix right = project(arena, left.rows, by_rows(left), even);
    fitted.right = right = project(arena, left.rows, by_rows(gram), right);
    for (Size k = 0; k < left.rows; k++) {
        steps[k] = fmaxf(steps[k], peak_of(row_of(right, k), right.stride) / LARGEST_LEVEL);
        inverses[k] = 1 / steps[k], widest = fmaxf(widest, steps[k]);
    }
    float reach = sqrtf(weighted_peak(left, steps) * weighted_peak(right, inverses));
    float unit =
        short_float(fitted.unit = short_code(fmaxf(widest / LARGEST_WEIGHT, reach / 0x1p22f)));
    for (Size k = 0; k < left.rows; k++) {
        fitted.weights[k] = fminf(fmaxf(ceilf(steps[k] / unit), 1), LARGEST_WEIGHT);
        round_row(right, k, fitted.weights[k] * unit);
    }
    if (!(unit < 1e6f) || !is_exact(&fitted)) fitted.rank = 0;
    return fitted;
}

static void weigh_left(Arena *arena, Factors *factors) {
    Matrix left = factors->left,
           out = factors->weighed = take_matrix(arena, factors->rank, left.stride);
    for (Size k = 0; k < out.rows; k++)
        for (Size j = 0; j < out.stride; j += LANES)
            FLOATS(row_of(out, k) + j) = FLOATS(row_of(left, k) + j) * (float)factors->weights[k];
}

/* Rows of the product from `first` on, once the left factor is weighed. They lack the unit. */
INLINE void product_rows(Matrix out, const Factors *factors, Size first) {
    Matrix left = factors->weighed;
    if (factors->rank)
        multiply(out, (Strided){left.data + first, 1, left.stride}, factors->right, 0);
}
