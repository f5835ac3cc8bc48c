// Deals samples to their readers, at a cost that does not depend on how many readers there are.

#include <stdint.h>

// The table is too big for the cache, so its rows are asked for this many samples early.
#define AHEAD 64

// Finds the block of a catalog that a series lies in. Block 0 is that of strays.
enum { COARSE_SHIFT = 9 };
const int64_t coarse_shift[] = {COARSE_SHIFT};

struct directory {
    const uint64_t *stops;  // By block: the first series after it.
    const int32_t *coarse;  // For every 2**COARSE_SHIFT series: the block of the first.
    uint64_t size;
};

static inline int64_t block_of(const struct directory *d, uint64_t series) {
    int64_t block = d->coarse[series >> COARSE_SHIFT];
    while (series >= d->stops[block]) block++;
    return block;
}

// A block's readers. Where all its series have the same, `step` is 0.
struct route {
    const uint64_t *readers;
    uint64_t first, step, is_stated;
};

// Gives rows `start` to `stop` their readers, one bit for each. Lists the rows of stated blocks, and returns how
// many there are, or -1 at a series beyond the catalog. No branch waits for a reader, so the cache's misses overlap.
int64_t route_rows(
    const struct directory *directory, const struct route *routes, const uint64_t *series, int64_t start,
    int64_t stop, uint64_t *restrict readers, int64_t *restrict stated
) {
    const struct directory d = *directory;
    int64_t count = 0;
    for (int64_t row = start; row < stop; row++) {
        if (series[row] >= d.size) return -1;
        const struct route *route = &routes[block_of(&d, series[row])];
        readers[row] = route->readers[(series[row] - route->first) * route->step];
        stated[count] = row;
        count += route->is_stated;
    }
    return count;
}

int64_t count_rows(const uint64_t *readers, int64_t count, int64_t counts[restrict 64]) {
    for (int64_t row = 0; row < count; row++)
        for (uint64_t left = readers[row]; left; left &= left - 1) counts[__builtin_ctzll(left)]++;
    return 0;
}

// Lists each reader's rows in order, from its place in `next` on.
int64_t list_rows(const uint64_t *readers, int64_t count, int64_t next[restrict 64], int64_t *restrict rows) {
    for (int64_t row = 0; row < count; row++)
        for (uint64_t left = readers[row]; left; left &= left - 1) rows[next[__builtin_ctzll(left)]++] = row;
    return 0;
}

// Copies some rows of a column: whole, or as 32 bits less a base.
int64_t gather_rows(
    const int64_t *column, const int64_t *rows, int64_t count, int64_t is_narrow, int64_t base, char *restrict out
) {
    if (!is_narrow)
        for (int64_t at = 0; at < count; at++) __builtin_memcpy(out + 8 * at, &column[rows[at]], 8);
    else
        for (int64_t at = 0; at < count; at++) {
            const uint32_t narrow = column[rows[at]] - base;
            __builtin_memcpy(out + 4 * at, &narrow, 4);
        }
    return 0;
}

// Lists those of rows `start` to `stop` whose series is not present. Returns how many, or -1 at one beyond `size`.
int64_t list_absent(
    const uint8_t *present, uint64_t size, const uint64_t *series, int64_t start, int64_t stop, int64_t *restrict rows
) {
    int64_t count = 0;
    for (int64_t row = start; row < stop; row++) {
        if (row + AHEAD < stop && series[row + AHEAD] < size) __builtin_prefetch(&present[series[row + AHEAD]]);
        if (series[row] >= size) return -1;
        if (__builtin_expect(!present[series[row]], 0)) rows[count++] = row;
    }
    return count;
}

// One of a signal's blocks in the catalog that is renumbered to. They lie in order of slot.
struct target {
    int64_t stop, series_less_slot;
};

// A block of the catalog that is renumbered from. With no `slots`, both catalogs have the same. With no
// `targets`, its series become strays.
struct source {
    int64_t series_less_slot;
    const int32_t *slots;
    const struct target *targets;
};

// Turns rows `start` to `stop` from one catalog's numbers to another's. Returns -1 at a series beyond the first.
int64_t renumber_rows(
    const struct directory *directory, const struct source *sources, const uint64_t *series, int64_t start,
    int64_t stop, int64_t *restrict out
) {
    enum { CHUNK = 512 };
    const struct directory d = *directory;
    const struct target *targets[CHUNK];
    for (; start < stop; start += CHUNK) {
        const int64_t end = stop - start < CHUNK ? stop : start + CHUNK;
        // The slots are fetched in a loop of their own, in which no branch waits for one.
        for (int64_t row = start; row < end; row++) {
            if (series[row] >= d.size) return -1;
            const struct source *source = &sources[block_of(&d, series[row])];
            const int64_t slot = series[row] - source->series_less_slot;
            out[row] = source->slots ? source->slots[slot] : slot;
            targets[row - start] = source->targets;
        }
        for (int64_t row = start; row < end; row++) {
            const struct target *target = targets[row - start];
            while (target && out[row] >= target->stop) target++;
            out[row] = target && out[row] >= 0 ? out[row] + target->series_less_slot : 0;
        }
    }
    return 0;
}
