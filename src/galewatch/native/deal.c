// Deals samples to their readers, at a cost that does not depend on how many readers there are.

#include "succession.h"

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

// A block's readers, in `step` bytes for each series. Where all its series have the same, `step` is 0.
struct route {
    uintptr_t readers;
    uint64_t first, step, width, is_stated;
};

// One run's columns, and room for `route_rows` to list any of its rows.
struct routing {
    const uint64_t *series, *variants;
    uint64_t *readers;
    int64_t *stated;
    uint64_t early_bits, early_variant;  // Either marks a stray that is no sample.
};

static inline int is_early(const struct routing *run, uint64_t variant) {
    return (variant & run->early_bits) == run->early_bits || variant == run->early_variant;
}

// Gives the rows before `stop` their readers, one bit for each. Lists the rows of stated blocks, less the strays
// that are samples, and returns how many there are, or -1 at a series beyond the catalog.
int64_t route_rows(const struct directory *directory, const struct route *routes, const struct routing *run, int64_t stop) {
    const struct directory d = *directory;
    const uint64_t *restrict series = run->series;
    uint64_t *restrict readers = run->readers;
    enum { CHUNK = 256 };
    uint8_t widths[CHUNK];
    int64_t count = 0;
    for (int64_t start = 0; start < stop; start += CHUNK) {
        const int64_t end = stop - start < CHUNK ? stop : start + CHUNK;
        // The tables are too big for the cache, so this loop only asks for each row's place.
        for (int64_t row = start; row < end; row++) {
            if (series[row] >= d.size) return -1;
            const struct route *route = &routes[block_of(&d, series[row])];
            readers[row] = route->readers + (series[row] - route->first) * route->step;
            widths[row - start] = route->width;
            __builtin_prefetch((const void *)readers[row]);
            if (__builtin_expect(route->is_stated, 0) && (series[row] || (run->variants && is_early(run, run->variants[row]))))
                run->stated[count++] = row;
        }
        for (int64_t row = start; row < end; row++) {
            const void *item = (const void *)readers[row];
            const int width = widths[row - start];
            readers[row] = width == 1   ? *(const uint8_t *)item
                           : width == 2 ? *(const uint16_t *)item
                           : width == 4 ? *(const uint32_t *)item
                                        : *(const uint64_t *)item;
        }
    }
    return count;
}

// A row on its way to a reader. `offset` is its position, less that of the run's first span.
struct __attribute__((packed)) row {
    uint32_t offset, series;
    double ts, value;
};

// What the optional columns have for one of a reader's rows. Most rows have nothing there, and need none.
struct __attribute__((packed)) extra {
    uint32_t row, pod;
    int64_t target, variant, kinship;
};

const int64_t dealt_sizes[] = {sizeof(struct row), sizeof(struct extra)};

// The last four may be null.
struct columns {
    int64_t *positions, *series;
    double *ts, *value;
    int64_t *variants, *pods, *kinships, *targets;
};

enum { NOBODY = 64, STRETCH = 128 };

// Without a branch, since rows with a reader and rows with none come at random.
static inline int first_of(uint64_t readers) { return __builtin_ctzll(readers | 1ull << 63) + !readers; }

static inline int64_t any_among(const int64_t *column, int64_t start, int64_t stop) {
    int64_t any = 0;
    for (int64_t row = start; column && row < stop; row++) any |= column[row];
    return any;
}

static inline int64_t has_extras(const struct columns *c, int64_t start, int64_t stop) {
    return any_among(c->variants, start, stop) | any_among(c->pods, start, stop) | any_among(c->kinships, start, stop) |
           any_among(c->targets, start, stop);
}

// A target's `up` may bear on any subject. So those who do not read its row get it too, as a stray's.
static inline uint64_t bystanders(const struct columns *c, const uint64_t *readers, uint64_t everyone, int64_t row) {
    return any_among(c->targets, row, row + 1) & IS_UP ? everyone & ~readers[row] : 0;
}

// Adds up each reader's rows, and its extras.
int64_t count_rows(
    const struct columns *c, const uint64_t *readers, uint64_t everyone, int64_t stop,
    int64_t counts[restrict 2][NOBODY + 1]
) {
    for (int64_t start = 0, end; start < stop; start = end) {
        end = stop - start < STRETCH ? stop : start + STRETCH;
        for (int64_t row = start; row < end; row++) {
            uint64_t left = readers[row];
            do counts[0][first_of(left)]++;
            while (left &= left - 1);
        }
        for (int64_t row = has_extras(c, start, end) ? start : end; row < end; row++) {
            for (uint64_t left = has_extras(c, row, row + 1) ? readers[row] : 0; left; left &= left - 1)
                counts[1][first_of(left)]++;
            for (uint64_t left = bystanders(c, readers, everyone, row); left; left &= left - 1)
                counts[0][first_of(left)]++, counts[1][first_of(left)]++;
        }
    }
    return 0;
}

// Where each reader's rows and extras go.
struct outlets {
    struct row *rows[NOBODY + 1];
    struct extra *extras[NOBODY + 1];
};

int64_t scatter_rows(
    const struct columns *columns, const uint64_t *readers, uint64_t everyone, int64_t stop, int64_t base,
    const struct outlets *outlets
) {
    const struct columns c = *columns;
    struct outlets next = *outlets;
    struct row unread[STRETCH];
    for (int64_t start = 0, end; start < stop; start = end) {
        end = stop - start < STRETCH ? stop : start + STRETCH;
        const int64_t may_have_extras = has_extras(&c, start, end);
        next.rows[NOBODY] = unread;
        for (int64_t row = start; row < end; row++) {
            if (may_have_extras && has_extras(&c, row, row + 1)) {
                const int64_t target = any_among(c.targets, row, row + 1);
                for (uint64_t left = bystanders(&c, readers, everyone, row); left; left &= left - 1) {
                    const int reader = first_of(left);
                    *next.extras[reader]++ = (struct extra){.row = next.rows[reader] - outlets->rows[reader], .target = target};
                    *next.rows[reader]++ = (struct row){c.positions[row] - base, 0, c.ts[row], c.value[row]};
                }
                for (uint64_t left = readers[row]; left; left &= left - 1) {
                    const int reader = first_of(left);
                    *next.extras[reader]++ = (struct extra){
                        next.rows[reader] - outlets->rows[reader], any_among(c.pods, row, row + 1), target,
                        any_among(c.variants, row, row + 1), any_among(c.kinships, row, row + 1)
                    };
                }
            }
            const struct row whole = {c.positions[row] - base, c.series[row], c.ts[row], c.value[row]};
            uint64_t left = readers[row];
            do *next.rows[first_of(left)]++ = whole;
            while (left &= left - 1);
        }
    }
    return 0;
}

// A bit for each optional column in which some extra has other than 0.
int64_t columns_in_use(const struct extra *extras, int64_t count) {
    int64_t bits = 0;
    for (const struct extra *one = extras; one < extras + count; one++)
        bits |= !!one->variant | !!one->pod << 1 | !!one->kinship << 2 | !!one->target << 3;
    return bits;
}

// The inverse of `scatter_rows` for one reader. Optional columns come zeroed. Returns -1 at an extra with no row.
int64_t spread_rows(
    const struct row *rows, int64_t count, const struct extra *extras, int64_t extra_count, int64_t base,
    const struct columns *columns
) {
    const struct columns c = *columns;
    for (int64_t at = 0; at < count; at++) {
        const struct row one = rows[at];
        c.positions[at] = base + one.offset, c.series[at] = one.series, c.ts[at] = one.ts, c.value[at] = one.value;
    }
    for (const struct extra *one = extras; one < extras + extra_count; one++) {
        if (one->row >= count) return -1;
        if (c.variants) c.variants[one->row] = one->variant;
        if (c.pods) c.pods[one->row] = one->pod;
        if (c.kinships) c.kinships[one->row] = one->kinship;
        if (c.targets) c.targets[one->row] = one->target;
    }
    return 0;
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
    const int32_t *places[CHUNK];
    int32_t unchanged[CHUNK];
    for (; start < stop; start += CHUNK) {
        const int64_t end = stop - start < CHUNK ? stop : start + CHUNK;
        // The slots are too many for the cache, so this loop only asks for each. Signals come at random, so it
        // does not branch on them.
        for (int64_t row = start; row < end; row++) {
            if (series[row] >= d.size) return -1;
            const struct source *source = &sources[block_of(&d, series[row])];
            const int64_t slot = series[row] - source->series_less_slot;
            const uintptr_t either[] = {(uintptr_t)source->slots + slot * sizeof(int32_t), (uintptr_t)&unchanged[row - start]};
            __builtin_prefetch(places[row - start] = (const int32_t *)either[!source->slots]);
            unchanged[row - start] = slot;
            targets[row - start] = source->targets;
        }
        for (int64_t row = start; row < end; row++) {
            const struct target *target = targets[row - start];
            const int64_t slot = *places[row - start];
            while (target && slot >= target->stop) target++;
            out[row] = target && slot >= 0 ? slot + target->series_less_slot : 0;
        }
    }
    return 0;
}
