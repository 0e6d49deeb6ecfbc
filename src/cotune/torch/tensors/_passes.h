/* What the kernels that pass over a model's memory share. */
#include <stdint.h>
#include <string.h>
#ifdef __SSE2__
#include <emmintrin.h>
#endif

#define INLINE static inline __attribute__((always_inline))
#if defined(__x86_64__) && defined(__GLIBC__) && __GNUC__ >= 12
#define FOR_EACH_PROCESSOR \
    __attribute__((target_clones("arch=x86-64-v4", "arch=x86-64-v3", "default")))
#else
#define FOR_EACH_PROCESSOR
#endif

enum { LINE = 64, PAGE = 4096, BLOCK = 64 };

INLINE int is_aligned(const void *address) { return (uintptr_t)address % 16 == 0; }

INLINE void fetch_block(const void *start, int size) {
    for (int line = 0; line < size; line += LINE) __builtin_prefetch((char *)start + line, 0, 2);
}

/* An ordinary store first reads the line that it fills. One `past_cache` must be aligned. */
INLINE void store(char *target, const void *block, size_t size, int past_cache) {
#ifdef __SSE2__
    if (past_cache) {
        for (size_t part = 0; part < size / 16; part++)
            _mm_stream_si128((__m128i *)target + part, _mm_loadu_si128((__m128i *)block + part));
        return;
    }
#endif
    memcpy(target, block, size);
}

INLINE void finish_stores(void) {
#ifdef __SSE2__
    _mm_sfence();
#endif
}
