/* The constants and small functions of format.py. */
enum { CLASSES = 12, HEADS = CLASSES, MARKS, ESCAPED, UNSENT, STREAMS = UNSENT };
enum { LIVE = 1, DITHERED = 2, FEW_ROWS = 4, FEW_COLUMNS = 8, MARKED = 16 };
enum { LARGEST_LEVEL = 127, ESCAPE = 255, LARGEST_RANK = 64, UNIT_SPREAD = 20, SPREADS = 32 };
enum { HOLE = 1, MOST_HALVINGS = 40, MOST_PREDICTED_HALVINGS = 2 };
/* In working arrays, the mark of padding and of a column that is not live. */
enum { DEAD = 255 };

static const float CLASS_EDGES[] = {0.006f, 0.03f, 0.09f, 0.2f, 0.38f, 0.7f,
                                    1.3f,   2.4f,  4.5f,  10,   24};
static const int64_t EXACT_PRODUCT = 1ll << 48;
static uint8_t CONTEXTS[8 * SPREADS];

INLINE float from_bits(uint32_t bits) {
    return (union {
               uint32_t u;
               float f;
           }){bits}
        .f;
}
INLINE uint32_t bits_of(float value) {
    return (union {
               float f;
               uint32_t u;
           }){value}
        .u;
}
INLINE float short_float(int code) { return from_bits((uint32_t)(code & 0x7FFF) << 16); }
INLINE int short_code(float value) { return bits_of(value) >> 16; }
INLINE uint32_t tensor_seed(uint32_t seed, Size index) {
    return seed + 0x632BE5ABu * (uint32_t)index;
}

INLINE float scale_of(int half_octaves) {
    uint32_t root_of_two = half_octaves & 1 ? 0x3504F3 : 0;
    return from_bits((CLAMP(half_octaves >> 1, -126, 126) + 127) << 23 | root_of_two);
}

static int class_of(double mean_symbol) {
    int found = 0;
    while (found < CLASSES - 1 && CLASS_EDGES[found] < mean_symbol) found++;
    return found;
}

static void fill_contexts(void) {
    for (int context = 0; context < 8 * SPREADS; context++) {
        double size = scale_of(context / 8 - UNIT_SPREAD);
        double tail = 1 + (7.5 - context % 8) / 16 / (16 * size);
        for (int times = 0; times < 4; times++) tail *= tail;
        CONTEXTS[context] = class_of(0.5 / tail + 2 * size * size * size / (size * size + 0.15));
    }
}

INLINE void random_bytes(uint8_t *out, uint32_t seed, Size row, Size columns) {
    static const uint32_t ORDER[] = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15};
    Words next = (*(Words *)ORDER + (uint32_t)(row * ((columns + 3) / 4))) * 0x9E3779B1u + seed;
    for (Size j = 0; j < columns; j += 4 * LANES, next += LANES * 0x9E3779B1u) {
        Words word = (next ^ next >> 16) * 0x85EBCA6Bu;
        word = (word ^ word >> 13) * 0xC2B2AE35u;
        *(Words *)(out + j) = word ^ word >> 16;
    }
}

INLINE Floats dither_size(Ints random) {
    return fused(to_floats(random & 127), all(0x1p-8f), all(0x1p-9f));
}
INLINE Ints dither_sign(Ints random) { return (Ints)((Words)random >> 7 << 31); }
INLINE Ints symbols_of(Ints levels) { return (-levels * 2) ^ (-levels >> 31); }
INLINE Ints levels_of(Ints symbols) { return -((symbols >> 1) ^ -(symbols & 1)); }
INLINE Floats power_of_two(Ints exponents) { return (Floats)((exponents + 127) << 23); }

/* One row's contexts, which `look_up_classes` then turns into classes. */
INLINE void fill_row_contexts(uint8_t *restrict out, int16_t row_spread, const int16_t *spreads,
                              const uint8_t *marks, const uint8_t *random, Size count) {
    for (Size j = 0; j < ((count + SPAN - 1) & -SPAN); j++) {
        uint8_t halvings = CLAMP(marks[j], HOLE, HOLE + MOST_PREDICTED_HALVINGS) - HOLE;
        int16_t spread = row_spread + spreads[j] + 2 * halvings;
        spread = MAX(spread, 0);
        spread = MIN(spread, SPREADS - 1);
        out[j] = (uint8_t)(8 * spread) + (random[j] >> 4 & 7);
    }
}

INLINE void look_up_classes(uint8_t *restrict contexts, const uint8_t *marks, const uint8_t *dead,
                            Size count) {
    for (Size j = 0; j < count; j += SPAN) {
        look_up(contexts + j, CONTEXTS);
        for (Size at = j; at < j + SPAN; at++)
            contexts[at] |= dead[at] | (marks[at] == HOLE ? DEAD : 0);
    }
}

/* The first and last class among so many, leaving out `DEAD`. */
INLINE void class_range(const uint8_t *classes, Size count, int *first, int *last) {
    uint8_t low = DEAD, high = 0;
    for (Size j = 0; j < count; j++) {
        uint8_t after = classes[j] + 1;
        low = MIN(low, classes[j]), high = MAX(high, after);
    }
    *first = low, *last = high - 1;
}
