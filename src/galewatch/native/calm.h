// The calm form of a row, which has a quarter of its size and loses nothing.
//
// Nearly every series has one row, which is clear and whose samples come in order, in time and healthy. Such a row
// changes in only two ways: a sample joins its buffer, and the oldest one lengthens its run. So its calm form has
// the last samples, and how many have lengthened the run. The rest of the row stands still. That is packed into
// chunks, unless it is all as in a row that has never had anything but healthy samples.
//
// Invariants:
// - Expanding a calm row gives the very bytes that the full row would have by now.
// - So no result and no stored byte depends on which rows are calm, and any row may be expanded at any time.

#pragma once

#include "machine.h"

enum { CALM_DATES = 2 * DEPTH };  // Only a table whose rows keep so many timestamps has calm rows.

// The difference of two neighbours is that of their bits, so it is exact. It is 0 where there is no older one.
struct calm_row {
    double heard;  // The `ts` of its newest sample.
    int64_t position;  // Likewise.
    int64_t variant;
    double value[DEPTH];
    uint32_t ts_steps[CALM_DATES - 1];  // The newest first.
    uint32_t position_steps[DEPTH];  // Likewise. The last leads to the newest sample that has left the buffer.
    float longest_gap_s;  // Before any of the `taken` samples.
    float discovered_s;
    uint16_t taken;  // How many samples have left the buffer since the rest stood still.
    uint16_t kinship;
    union {
        double born;  // If it has no chunks.
        int64_t target;  // If it has.
    };
    uint64_t link : 48;  // Its first chunk, or else the position of its first sample.
    uint64_t choice : 8;
    uint64_t has_chunks : 1, by_host : 1;
    uint64_t is_timed : 1;  // Its runs must span some time, so its machine keeps their longest gap.
};

enum { CHUNK_BYTES = 60 };

struct chunk {
    uint32_t next;
    uint8_t bytes[CHUNK_BYTES];
};

// Item 0 is none. A free item begins with the number of the next.
struct pool {
    char *items;
    int64_t used, capacity, free, held;
};

static inline int64_t bits_of(double number) {
    int64_t bits;
    return memcpy(&bits, &number, sizeof bits), bits;
}

static inline bool is_a_step(uint64_t difference) { return difference - 1 < UINT32_MAX; }

// Writes the row's timestamps as a full row has them, the oldest first.
HOT void list_dates(const struct calm_row *calm, double ts[CALM_DATES]) {
    int64_t bits = bits_of(ts[CALM_DATES - 1] = calm->heard);
    for (int back = 0; back < CALM_DATES - 1; back++) {
        bits -= calm->ts_steps[back];
        const int64_t found = calm->ts_steps[back] ? bits : bits_of(-INFINITY);
        memcpy(&ts[CALM_DATES - 2 - back], &found, sizeof found);
    }
}

// Where a healthy value leads. In the table of a signal that no condition reads, every value lies between the thresholds.
HOT int healthy_lead(const struct rule *rule) { return rule->fires == INFINITY && rule->clears == INFINITY ? NEITHER : CLEAR; }

HOT bool is_healthy(const struct rule *rule, double value) { return !isnan(value) && leads_by(rule, value) == healthy_lead(rule); }

// How long a healthy run of this row must last.
HOT double healthy_span_s(const struct calm_row *calm, const struct rule *rule) {
    return span_of_scrapes(&(struct machine){.discovered_s = calm->discovered_s, .leads = CLEAR}, rule, calm->variant);
}
