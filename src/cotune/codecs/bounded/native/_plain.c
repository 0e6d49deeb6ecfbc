/* The kernels for any x86-64 or 64-bit Arm processor. */
#define NAME "_plain"
#define INITIALISE PyInit__plain
#define IS_SUPPORTED 1
#include "module.h"
