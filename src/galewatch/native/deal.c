// Deals samples to their readers, at a cost that does not depend on how many readers there are.

#include <stdint.h>

// The table is too big for the cache, so its rows are asked for this many samples early.
#define AHEAD 64

// Notes each row's readers, one bit for each, and adds to their counts.
// Returns -1 at a series that the table lacks.
int64_t look_up_readers(
    const uint32_t *table, uint64_t table_size, const uint64_t *series, int64_t count,
    uint32_t *restrict readers, int64_t counts[restrict 32]
) {
    for (int64_t row = 0; row < count; row++) {
        if (row + AHEAD < count && series[row + AHEAD] < table_size)
            __builtin_prefetch(&table[series[row + AHEAD]], 0, 2);
        if (series[row] >= table_size) return -1;
        readers[row] = table[series[row]];
        for (uint32_t left = readers[row]; left; left &= left - 1) counts[__builtin_ctz(left)]++;
    }
    return 0;
}

// Copies each row of some columns to its readers' `next` rows in as many others.
int64_t deal(
    const uint32_t *readers, int64_t count, int64_t column_count, const uint64_t *const *restrict from,
    uint64_t *const *restrict to, int64_t next[restrict 32]
) {
    for (int64_t row = 0; row < count; row++)
        for (uint32_t left = readers[row]; left; left &= left - 1) {
            const int64_t place = next[__builtin_ctz(left)]++;
            for (int column = 0; column < column_count; column++) {
                // The processor cannot follow several streams for each reader by itself.
                __builtin_prefetch((void *)((uintptr_t)&to[column][place] + 128), 1);
                to[column][place] = from[column][row];
            }
        }
    return 0;
}
