// Packs a record of 64-bit words by a plan. native/packing.py makes plans, and describes the format.

#pragma once

#include <stdint.h>

// It guesses the word at one place from those at `a`, `b` and `c`. The place after a record's last holds 0.
struct guess {
    int64_t place, kind, a, b, c;
    uint64_t constant;
};

struct plan {
    int64_t words;
    struct guess guesses[];
};

// `words` has that one more place. Returns the end of what it wrote, and may spoil 8 bytes beyond that.
uint8_t *pack_record(const struct plan *plan, const uint64_t *words, uint8_t *out);

// The reverse. Returns the end of what it read, or null if that would be beyond `end`.
const uint8_t *unpack_record(const struct plan *plan, const uint8_t *in, const uint8_t *end, uint64_t *words);
