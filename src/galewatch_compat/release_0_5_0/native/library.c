// Lets library.py refuse a library that was built from other sources than those beside it.

#include <stdint.h>

const uint32_t sources_checksum = SOURCES_CHECKSUM;
