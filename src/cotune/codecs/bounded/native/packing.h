/* Streams of symbols, and their packing as in packing.py. */
enum { EMPTY, GAPS, LONGEST_GAP = 255, MOST_SECTIONS = 4, FEWEST_PACKED = 12 };
enum { MOST_MODES = STREAMS * MOST_SECTIONS };

typedef struct {
    uint8_t *data;
    /* `at` is where a reader or writer is. `end` is the symbols that there are, or that fit. */
    Size at, end;
} Stream;

/* A payload's sections, one for each mode. */
typedef struct {
    int count;
    uint8_t modes[MOST_MODES];
    Stream sections[MOST_MODES];
} Packed;

/* Where so many more symbols may be written. */
static uint8_t *room(Arena *arena, Stream *stream, Size count) {
    if (stream->at + count > stream->end) {
        uint8_t *data = realloc(stream->data, 2 * (stream->at + count) + SLACK);
        if (!data) fail(arena, NULL);
        stream->data = data, stream->end = 2 * (stream->at + count);
    }
    return stream->data + stream->at;
}

static Size count_from(const uint8_t *symbols, Size count, uint8_t low) {
    Size found = 0;
    for (Size start = 0; start < count; start += 1 << 15) {
        uint16_t some = 0;
        for (Size j = start; j < MIN(count, start + (1 << 15)); j++) some += symbols[j] >= low;
        found += some;
    }
    return found;
}

static int mode_of(const uint8_t *symbols, Size count) {
    if (count < FEWEST_PACKED) return 8;
    if (4 * count_from(symbols, count, 1) < count) return GAPS;
    if (6 * count_from(symbols, count, 3) < count) return 2;
    return 12 * count_from(symbols, count, 15) < count ? 4 : 8;
}

/* Writes a section, and leaves in `stream` what its symbols have beyond their fields. */
INLINE Size pack_section(uint8_t *restrict out, Stream *stream, const int mode) {
    const int top = (1 << mode) - 1, each = 8 / mode;
    uint8_t *symbols = stream->data, fields[SPAN];
    Size count = stream->at, beyond = 0, size = 0, next = 0, gap;
    memset(symbols + count, 0, SPAN);
    for (Size j = 0; j < count; j += SPAN) {
        for (int i = 0; i < SPAN; i++) fields[i] = MIN(symbols[j + i], top);
        uint64_t full = bytes_equal(fields, top);
        for (uint64_t left = mode == GAPS ? full : 0; left; left &= left - 1) {
            Size at = j + __builtin_ctzll(left);
            for (gap = at - next; __builtin_expect(gap >= LONGEST_GAP, 0); gap -= LONGEST_GAP)
                out[size++] = LONGEST_GAP;
            out[size++] = gap, next = at + 1;
        }
        for (int i = 0; mode == 2 && i < SPAN; i += 4 * LANES) {
            Ints four = INTS(fields + i) | INTS(fields + i) >> 6;
            narrow(out + (j + i) / 4, (four & 15) | four >> 12);
        }
        for (int i = 0; mode == 4 && i < SPAN / 2; i++)
            out[j / 2 + i] = fields[2 * i] | fields[2 * i + 1] << 4;
        compress(symbols + beyond, symbols + j, full);
        beyond += __builtin_popcountll(full);
    }
    for (Size j = 0; j < beyond; j++) symbols[j] -= top;
    stream->at = beyond;
    if (mode != GAPS) return (count + each - 1) / each;
    for (gap = count - next; gap >= LONGEST_GAP; gap -= LONGEST_GAP) out[size++] = LONGEST_GAP;
    out[size++] = gap;
    return size;
}

static void pack(Arena *arena, Stream *streams, Packed *packed) {
    for (int index = 0; index < STREAMS; index++) {
        Stream *stream = streams + index;
        if (!stream->at) packed->modes[packed->count++] = EMPTY;
        for (int left = index == HEADS || index == ESCAPED ? 1 : MOST_SECTIONS; stream->at;) {
            int mode = packed->modes[packed->count] =
                --left ? mode_of(stream->data, stream->at) : 8;
            Stream *section = packed->sections + packed->count++;
            if (mode == 8) {
                *section = (Stream){stream->data, 0, stream->at};
                break;
            }
            uint8_t *out = section->data = take(arena, stream->at / 2 + SPAN);
            section->end = mode == GAPS ? pack_section(out, stream, GAPS)
                           : mode == 2  ? pack_section(out, stream, 2)
                                        : pack_section(out, stream, 4);
        }
    }
}

static void unpack_section(uint8_t *restrict out, Size count, Stream section, int mode) {
    const uint8_t *restrict in = section.data;
    if (mode == GAPS) {
        memset(out, 0, count);
        for (Size j = 0, at = 0; j < section.end; j++) {
            int is_followed = in[j] < LONGEST_GAP;
            out[at + in[j]] = is_followed;
            at += in[j] + is_followed;
        }
    } else if (mode == 2) {
        for (Size j = 0; j < section.end; j++) {
            uint32_t four = in[j] | in[j] << 12;
            four = (four | four << 6) & 0x03030303;
            memcpy(out + 4 * j, &four, sizeof four);
        }
    } else if (mode == 4) {
        for (Size j = 0; j < section.end; j++) out[2 * j] = in[j] & 15, out[2 * j + 1] = in[j] >> 4;
    } else if (count) {
        memcpy(out, in, count);
    }
}

/* The stream that begins at section `*next`, of at most `most` symbols and `left` sections. */
static Stream unpack(Arena *arena, const Packed *packed, int *next, Size most, int left) {
    if (*next == packed->count || !left) fail(arena, "a section is missing");
    int mode = packed->modes[*next];
    Stream section = packed->sections[(*next)++];
    if ((mode > 2 && mode != 4 && mode != 8) || (mode && !section.end))
        fail(arena, "a section is of no known mode");
    Size count = mode == EMPTY ? 0 : mode == GAPS ? -1 : section.end * 8 / mode;
    for (Size j = 0; mode == GAPS && j < section.end; j++)
        count += (uint8_t)(MIN(section.data[j], LONGEST_GAP - 1) + 1);
    if (count > most) fail(arena, "it has too many symbols");
    uint8_t *symbols = take(arena, count), top = (1 << mode) - 1;
    unpack_section(symbols, count, section, mode);
    Size full = mode < 8 ? count_from(symbols, count, top) : 0;
    if (full) {
        Level level = level_of(arena);
        Stream beyond = unpack(arena, packed, next, full + 3, left - 1);
        if (beyond.end < full) fail(arena, "a section is too short");
        uint8_t *from = beyond.data;
        for (Size j = 0; j < full; j++) from[j] += top;
        for (Size j = 0; j < count; j += SPAN) {
            uint64_t chosen = bytes_equal(symbols + j, top) & first_bytes(count - j);
            expand(symbols + j, from, chosen);
            from += __builtin_popcountll(chosen);
        }
        drop_to(arena, level);
    }
    return (Stream){symbols, 0, count};
}
