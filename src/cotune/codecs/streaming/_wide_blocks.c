/* The same passes for AVX-512, which holds a block in a quarter of its registers. */
#define WIDE
#define PyInit__blocks PyInit__wide_blocks
#include "_blocks.c"
