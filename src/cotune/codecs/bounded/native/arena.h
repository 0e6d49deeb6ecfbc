/* Working memory. It is kept between calls, as fresh pages would cost a third of their time. */
typedef struct Block {
    struct Block *before;
} Block;

/* A stack. What does not fit the region gets blocks of its own, until the region has grown. */
typedef struct {
    char *region;
    Size size, used, peak;
    Block *top;
    jmp_buf failure;
    /* After a failure, what is wrong with the payload; or NULL, if memory ran out. */
    const char *refusal;
} Arena;

typedef struct {
    Block *top;
    Size used;
} Level;

/* Each array is followed by room for a vector, or a mask's span of pairs, to run over its end. */
enum { SLACK = 2 * SPAN, HUGE_PAGE = 1 << 21 };
#ifndef LARGEST_REGION
#define LARGEST_REGION (1 << 26)
#endif

static _Noreturn void fail(Arena *arena, const char *refusal) {
    arena->refusal = refusal;
    longjmp(arena->failure, 1);
}

static void *take_block(Arena *arena, Size bytes) {
    Block *block = aligned_alloc(SPAN, SPAN + bytes);
    if (!block) fail(arena, NULL);
    block->before = arena->top;
    return (char *)(arena->top = block) + SPAN;
}

INLINE void *take(Arena *arena, Size bytes) {
    bytes = (bytes + SLACK + SPAN - 1) & -SPAN;
    arena->used += bytes;
    arena->peak = MAX(arena->peak, arena->used);
    if (arena->used > arena->size) return take_block(arena, bytes);
    return arena->region + arena->used - bytes;
}

static void *take_filled(Arena *arena, Size bytes, int with) {
    return memset(take(arena, bytes), with, bytes + SLACK);
}

INLINE Level level_of(Arena *arena) { return (Level){arena->top, arena->used}; }

static void drop_to(Arena *arena, Level level) {
    while (arena->top != level.top) {
        Block *block = arena->top;
        arena->top = block->before;
        free(block);
    }
    arena->used = level.used;
}

static void clear(Arena *arena) {
    drop_to(arena, (Level){0});
    if (MIN(arena->peak, LARGEST_REGION) <= arena->size) return;
    Size size = MIN((arena->peak + HUGE_PAGE) & -HUGE_PAGE, LARGEST_REGION);
    free(arena->region);
    arena->size = (arena->region = aligned_alloc(HUGE_PAGE, size)) ? size : 0;
#ifdef MADV_HUGEPAGE
    madvise(arena->region, arena->size, MADV_HUGEPAGE);
#endif
}
