// What a worker remembers of one series. `ROW` in summaries.py describes the fields.

#pragma once

#include <stdint.h>

struct summary {
    double heard, rose_at, calm_at, blind_to;
    int64_t first, last;
    float value, usual, spread, period;
    uint8_t elevated, high, learnt;
};
