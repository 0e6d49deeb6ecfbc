/* The kernels for AVX-512, from Ice Lake and Zen 4 on. */
#define NAME "_avx512"
#define INITIALISE PyInit__avx512
#define IS_SUPPORTED __builtin_cpu_supports("avx512vbmi") && __builtin_cpu_supports("avx512vbmi2")
#include "module.h"
