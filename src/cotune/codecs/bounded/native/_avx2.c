/* The kernels for AVX2. */
#define NAME "_avx2"
#define INITIALISE PyInit__avx2
#define IS_SUPPORTED \
    __builtin_cpu_supports("avx2") && __builtin_cpu_supports("fma") && __builtin_cpu_supports("bmi2")
#include "module.h"
