/* The sender's `encode`, as in encoding.py. The records are those of records.py. */
typedef struct {
    float grid, widening, shrink, value_cap, rank, factor_grid;
} Choice;

typedef struct {
    float sampled, noise, raised, excess;
} Outcome;

enum { SAMPLE_STRIDE = 8, FEWEST_FOR_SPREAD = 48 };

typedef struct {
    Arena *arena;
    Stream streams[STREAMS];
} Writer;

/* How one tensor is rounded, and what its rows add up. */
typedef struct {
    float grid, widening, shrink, unit;
    /* By column: its scale; and, less the row's part, the least running square that needs no mark. */
    float *scales;
    int32_t *least_codes;
    /* The sums of the sizes of what was rounded. */
    float *row_sizes, *column_sizes;
    int is_marked;
    Outcome outcome;
} Rounding;

static void write_symbols(Writer *writer, int index, const void *symbols, Size count) {
    memcpy(room(writer->arena, writer->streams + index, count), symbols, count);
    writer->streams[index].at += count;
}

static void write_number(Writer *writer, int32_t number, int size) {
    write_symbols(writer, HEADS, &number, size);
}

/* Writes the symbols whose `keys` equal `key`. */
static void write_chosen(Writer *writer, int index, const uint8_t *symbols, const uint8_t *keys,
                         uint8_t key, Size count) {
    uint8_t *start = room(writer->arena, writer->streams + index, count), *out = start;
    for (Size j = 0; j < count; j += SPAN) {
        uint64_t chosen = bytes_equal(keys + j, key) & first_bytes(count - j);
        if (LANES == 16 || ~chosen) compress(out, symbols + j, chosen);
        else memcpy(out, symbols + j, SPAN);
        out += __builtin_popcountll(chosen);
    }
    writer->streams[index].at += out - start;
}

static double sum_of(const uint8_t *symbols, Size count) {
    uint64_t sum = 0;
    for (Size start = 0; start < count; start += 1 << 20) {
        uint32_t some = 0;
        for (Size j = start; j < MIN(count, start + (1 << 20)); j++) some += symbols[j];
        sum += some;
    }
    return sum;
}

/* Of `count` levels, the `live` ones. */
static void write_vector(Writer *writer, const float *levels, Size count, Size live, const uint8_t *dead) {
    Level level = level_of(writer->arena);
    uint8_t *symbols = take(writer->arena, count);
    for (Size j = 0; j < count; j += LANES) narrow(symbols + j, symbols_of(nearest(FLOATS(levels + j))));
    for (Size j = 0; live < count && j < count; j++) symbols[j] &= ~dead[j];
    double sum = sum_of(symbols, count);
    int index = sum ? class_of(sum / live) : UNSENT;
    write_number(writer, index, 1);
    if (sum && live < count) write_chosen(writer, index, symbols, dead, 0, count);
    else if (sum) write_symbols(writer, index, symbols, count);
    drop_to(writer->arena, level);
}

static void write_sides(Writer *writer, const Tensor *tensor, const float *by_row, const float *by_column) {
    write_vector(writer, by_row, tensor->live_rows, tensor->live_rows, NULL);
    write_vector(writer, by_column, tensor->columns, tensor->live_columns, tensor->dead_columns);
}

static void write_dead(Writer *writer, const uint8_t *dead, Size count, Size live) {
    float *listed = take_matrix(writer->arena, 1, count).data;
    for (Size j = 0; live < count && j < count; j++) listed[j] = !dead[j] == (2 * live < count);
    write_vector(writer, listed, count, count, NULL);
}

/* A value's squared error over its running square, in a unit that suits both. */
INLINE Floats noise_of(Floats error, Ints codes) {
    error *= power_of_two(least_ints(SQUARE_BIAS / 2 - (codes >> 8), all_ints(127)));
    error = least(most(magnitude(error), all(1e-9f)), all(1e3f));
    return error * error / (Floats)(((codes & 255) + (127 << 7)) << 16);
}

/* Fills the row's symbols and marks, and its residuals. */
INLINE void round_values(Writer *writer, const Tensor *tensor, Rounding *rounding, Row row, Size place,
                         Size i, int hole_mark, const int is_dithered, const int is_sampled) {
    const Size columns = tensor->columns;
    const float *gradient = tensor->gradient + place * columns, *even = row_of(tensor->even, i);
    const int level = tensor->centre + tensor->row_scales[i];
    const Rounding how = *rounding;
    const float scale = scale_of(level), inverse = 1 / how.grid;
    uint32_t *states = tensor->state + place * columns;
    Floats sizes = {0}, sampled = {0}, noise = {0}, raised = {0}, excess = {0};
    Ints marked = {0};
    for (Size j = 0; j < padded(columns); j += LANES) {
        Floats fresh = load(gradient + j, columns - j), product = FLOATS(row.product + j) * how.unit;
        Ints state = (Ints)load(states + j, columns - j), codes = state & 0xFFFF, touched = fresh != 0;
        Ints halvings = between((INTS(how.least_codes + j) + 128 * level - codes) >> 8, 0, MOST_HALVINGS);
        Ints marks = ((halvings - (halvings > 0)) & touched) | (hole_mark & ~touched);
        Floats rest = FLOATS(even + j) - only(halvings <= MOST_PREDICTED_HALVINGS, product);
        rest = only(touched, within(rest * inverse * power_of_two(halvings), LARGEST_LEVEL + 1));
        Floats size = magnitude(rest), decoded;
        Ints levels;
        if (is_dithered) {
            Ints random = widen(row.random + j), sign = dither_sign(random);
            levels = nearest(flipped(rest, sign) + dither_size(random));
            decoded = flipped(to_floats(levels) - dither_size(random), sign);
        } else {
            levels = nearest(flipped(size - how.widening, (Ints)rest & INT32_MIN));
            decoded = to_floats(levels);
        }
        Ints symbols = symbols_of(levels);
        Floats scales = FLOATS(how.scales + j) * scale;
        Floats sent = only(touched, placed(decoded, marks, product, how.grid, how.shrink) * scales);
        Floats owed = residuals(state) + fresh;
        Ints escaped = (size > (float)LARGEST_LEVEL - 1) | (marks == HOLE + MOST_HALVINGS);
        if (__builtin_expect(any(escaped), 0)) {
            float lanes[LANES];
            FLOATS(lanes) = owed;
            for (int lane = 0; lane < LANES; lane++)
                if (escaped[lane]) write_symbols(writer, ESCAPED, lanes + lane, 4);
            symbols |= escaped, sent = only(~escaped, sent) + only(escaped, owed);
        }
        store(states + j, (Floats)(upper_half(owed - sent) | codes), columns - j);
        narrow(row.symbols + j, symbols);
        narrow(row.marks + j, marks);
        marked |= marks & (INTS(how.scales + j) != 0);
        size = only(marks == 0, size);
        sizes += size, FLOATS(how.column_sizes + j) += size;
        if (is_sampled) {
            Ints is_raised = (levels != 0) & (marks == 0) & ~escaped;
            sampled += only(touched, all(1)), noise += noise_of(sent - fresh, codes);
            raised += only(is_raised, all(1));
            excess += only(is_raised, magnitude(to_floats(levels)) - size);
        }
    }
    rounding->row_sizes[i] = total(sizes), rounding->is_marked |= any(marked);
    if (is_sampled) {
        rounding->outcome.sampled += total(sampled), rounding->outcome.noise += total(noise);
        rounding->outcome.raised += total(raised), rounding->outcome.excess += total(excess);
    }
}

/* Turns the sums of sizes into each row's and column's spread, and returns the tensor's. */
static int find_spreads(const Tensor *tensor, Rounding *rounding, const uint8_t *symbols, int is_dithered) {
    const Size rows = tensor->live_rows, columns = tensor->live_columns, stride = tensor->even.stride;
    float *by_row = rounding->row_sizes, *by_column = rounding->column_sizes;
    Floats sum = {0};
    for (Size i = 0; i < rows; i += LANES) sum += FLOATS(by_row + i);
    float middle = 2 * rough_log2(total(sum) / rows / columns + 1e-3f);
    float has_rows = is_dithered && tensor->rows > 1 && columns >= FEWEST_FOR_SPREAD;
    float has_columns = is_dithered && rows >= FEWEST_FOR_SPREAD;
    for (Size i = 0; i < rows; i++)
        by_row[i] = has_rows * rintf(2 * rough_log2(by_row[i] / columns + 1e-3f) - middle);
    for (Size j = 0; j < stride; j++)
        by_column[j] = has_columns * rintf(2 * rough_log2(by_column[j] / rows + 1e-3f) - middle);
    if (is_dithered) return MAX(rintf(middle) + UNIT_SPREAD, 0);
    int spread = 0, wanted = class_of(sum_of(symbols, rows * stride) / rows / columns);
    while (spread < SPREADS - 1 && CONTEXTS[8 * spread] < wanted) spread++;
    return spread;
}

/* Sends each symbol to the stream of its class. */
static void deal(Writer *writer, const Tensor *tensor, const Rounding *rounding, int spread, Row all_rows) {
    const Size stride = tensor->even.stride, tile = MIN(1 + 4096 / stride, tensor->live_rows);
    uint8_t *classes = take(writer->arena, tile * stride), *dead = tensor->dead_columns;
    int16_t *spreads = take_filled(writer->arena, 2 * stride, 0);
    for (Size j = 0; j < stride; j++) spreads[j] = rounding->column_sizes[j];
    for (Size first = 0; first < tensor->live_rows; first += tile) {
        Size rows = MIN(tile, tensor->live_rows - first);
        for (Size i = 0, at = first * stride; i < rows; i++, at += stride) {
            uint8_t *out = classes + i * stride, *marks = all_rows.marks + at;
            int16_t row_spread = spread + rounding->row_sizes[first + i];
            fill_row_contexts(out, row_spread, spreads, marks, all_rows.random + at, stride);
            look_up_classes(out, marks, dead, stride);
            if (rounding->is_marked) write_chosen(writer, MARKS, marks, dead, 0, stride);
        }
        int low, high;
        class_range(classes, rows * stride, &low, &high);
        for (int index = low; index <= high; index++)
            write_chosen(writer, index, all_rows.symbols + first * stride, classes, index, rows * stride);
    }
}

static void write_head(Writer *writer, const Tensor *tensor, const Rounding *rounding,
                       const Factors *factors, int is_dithered) {
    int few_rows = 2 * tensor->live_rows < tensor->rows;
    int few_columns = 2 * tensor->live_columns < tensor->columns;
    write_number(writer, LIVE | DITHERED * is_dithered | FEW_ROWS * few_rows | FEW_COLUMNS * few_columns, 1);
    write_number(writer, tensor->centre, 2);
    write_number(writer, short_code(rounding->grid), 2);
    write_number(writer, 128 * rounding->shrink, 1);
    if (tensor->rows == 1) return;
    write_dead(writer, tensor->dead_rows, tensor->rows, tensor->live_rows);
    write_dead(writer, tensor->dead_columns, tensor->columns, tensor->live_columns);
    write_sides(writer, tensor, tensor->row_scales, tensor->column_scales);
    write_number(writer, factors->rank, 1);
    if (!factors->rank) return;
    write_number(writer, factors->unit, 2);
    write_symbols(writer, HEADS, factors->weights, factors->rank);
    for (int k = 0; k < factors->rank; k++)
        write_sides(writer, tensor, row_of(factors->left, k), row_of(factors->right, k));
}

static Outcome encode_tensor(Writer *writer, Tensor *tensor, Choice choice, uint32_t seed, int is_dithered) {
    Arena *arena = writer->arena;
    const Size rows = tensor->live_rows, stride = tensor->even.stride, head = writer->streams[HEADS].at;
    tensor->directions.rows = fminf(fmaxf(choice.rank, 0), tensor->directions.rows);
    Factors factors = fit(arena, tensor->even, tensor->directions, tensor->strengths, choice.factor_grid);
    Rounding how = {
        .grid = short_float(short_code(choice.grid)),
        .widening = choice.widening,
        .shrink = fminf(fmaxf(rintf(128 * choice.shrink), -127), 127) / 128,
        .unit = factors.rank ? short_float(factors.unit) : 0,
        .scales = take(arena, 4 * stride),
        .least_codes = take(arena, 4 * stride),
        .row_sizes = take_matrix(arena, 1, rows).data,
        .column_sizes = take_matrix(arena, 1, stride).data,
    };
    int32_t allowance = 128 * SQUARE_BIAS + 255 - (int32_t)(256 * log2f(choice.value_cap));
    for (Size j = 0; j < stride; j++) {
        how.scales[j] = !tensor->dead_columns[j] * scale_of(tensor->column_scales[j]);
        how.least_codes[j] = 128 * (int32_t)tensor->column_scales[j] + allowance;
    }
    write_head(writer, tensor, &how, &factors, is_dithered);
    weigh_left(&factors);

    Matrix product = take_matrix(arena, MIN(TILE_ROWS, rows), stride);
    Row all_rows = {take(arena, rows * stride), take(arena, rows * stride), take(arena, rows * stride), NULL};
    if (!is_dithered) memset(all_rows.random, 0, rows * stride);
    Size sampled = seed % MIN(SAMPLE_STRIDE, rows), hole = is_dithered || factors.rank ? HOLE : 0;
    for (Size i = 0, place = 0, at = 0; i < rows; i++, place++, at += stride) {
        while (tensor->dead_rows[place]) place++;
        if (i % TILE_ROWS == 0) product.rows = MIN(TILE_ROWS, rows - i), product_rows(product, &factors, i);
        Row row = {all_rows.symbols + at, all_rows.marks + at, all_rows.random + at,
                   row_of(product, i % TILE_ROWS)};
        if (is_dithered) random_bytes(row.random, seed, place, tensor->columns);
        if (i % SAMPLE_STRIDE == sampled) round_values(writer, tensor, &how, row, place, i, hole, is_dithered, 1);
        else if (is_dithered) round_values(writer, tensor, &how, row, place, i, HOLE, 1, 0);
        else round_values(writer, tensor, &how, row, place, i, hole, 0, 0);
    }
    writer->streams[HEADS].data[head] |= MARKED * how.is_marked;
    int spread = find_spreads(tensor, &how, all_rows.symbols, is_dithered);
    write_number(writer, spread, 1);
    if (tensor->rows > 1) write_sides(writer, tensor, how.row_sizes, how.column_sizes);
    deal(writer, tensor, &how, spread, all_rows);
    return how.outcome;
}
