// Files each sample in its variant's reorder buffer, and stops at any that may change a condition.
// It is the fast half of evidence/tracks.py, which keeps each row's quiet range.

#include <float.h>
#include <stdbool.h>
#include <stdint.h>
#include <string.h>

// A big table misses the cache at nearly every sample, so its rows are asked for this many samples early.
#define AHEAD 32
#define DEPTH 4

// One variant of one series. Its samples are in order of `ts`, and an empty place has minus infinity.
struct row {
    double heard;  // The newest `ts` that came with a value.
    int64_t variant;
    double ts[DEPTH], value[DEPTH];
    uint32_t stamp[DEPTH];  // A hash of the `ts` as it was sent, which may have been ahead of log time.
};

struct range {
    double low, high, admits_no_value;
    double filled_max;  // A sample that fills more places than this is loud, whatever its value.
    double run_low, run_high, run_length;  // Healthy runs that are longer than the buffer, if any matter.
    double newest_only;  // A sample that is not later than all the others is loud.
};

// Such a run in progress, and the start of the last whole one.
struct run {
    double count, start, dated;
};

// The first variant of series N is in row N. The rest are beyond all of those, in a chain.
struct table {
    struct row *rows;
    const uint32_t *next;
    const uint16_t *quiet;  // For each row, the number of a range.
    const struct range *ranges;
    struct run *runs;
    uint64_t series_count;
};

// In place of a range's number.
enum { IGNORED, STATED };

// Of variants: see evidence/variants.py.
enum { UNCLAIMED = -1, EARLY = 2 << 2, ORIGIN_BITS = 3, ALERT = 3 };

// Why it stopped.
enum { END, UNKNOWN_SERIES, STATEMENT, UNSEEN, LAPSED, LOUD };

// The log time from this position on.
struct span {
    int64_t position;
    double time;
};

struct skim {
    const struct table *table;
    const int64_t *positions;
    const uint64_t *series;
    const double *ts, *value;
    const int64_t *variants;  // Null if all are plain.
    int64_t count;
    const struct span *spans;
    int64_t span_count;
    double unknown_after_s;
    int64_t before;  // The position to stop short of.
    int64_t next, span;  // The sample that it stopped at, or will go on from.
    int64_t row, place;  // Where a loud sample was filed.
    double dated;  // The `ts` that it counts as having.
    double evicted_ts, evicted_value;
};

static uint32_t stamp_of(double ts) {
    uint64_t bits;
    memcpy(&bits, &ts, sizeof bits);
    return bits ^ bits >> 32;
}

static bool is_repeat(const struct row *row, uint32_t stamp, double value) {
    for (int place = 0; place < DEPTH; place++) {
        if (row->stamp[place] != stamp) continue;
        if (row->value[place] == value || (value != value && row->value[place] != row->value[place])) return true;
    }
    return false;
}

// Drops the oldest sample, and returns the place of the new one.
static int file(struct row *row, double ts, double value, uint32_t stamp) {
    int place = DEPTH - 1;
    while (row->ts[place] > ts) place--;
    for (int to = 0; to < DEPTH - 1; to++) {
        if (to == place) break;
        row->ts[to] = row->ts[to + 1], row->value[to] = row->value[to + 1], row->stamp[to] = row->stamp[to + 1];
    }
    row->ts[place] = ts, row->value[place] = value, row->stamp[place] = stamp;
    if (value == value && ts > row->heard) row->heard = ts;
    return place;
}

static void count(struct run *run, const struct range *range, double ts, double value, bool in_order) {
    if (!(in_order && value >= range->run_low && value <= range->run_high)) run->count = 0;
    else if (++run->count == 1) run->start = ts;
    else if (run->count == range->run_length) run->dated = run->start, run->count = 0;
}

// The first sample, from `at` on, that is at or after a position.
static int64_t seek(const struct skim *state, int64_t at, int64_t position) {
    int64_t end = state->count;
    while (at < end) {
        const int64_t middle = at + (end - at) / 2;
        if (state->positions[middle] < position) at = middle + 1;
        else end = middle;
    }
    return at;
}

// Skims up to sample `end`, all within the present span.
static int64_t skim_span(struct skim *state, int64_t end) {
    const struct table table = *state->table;
    const double time = state->spans[state->span].time, stale_before = time - state->unknown_after_s;
    const uint64_t *numbers = state->series;
    const double *times = state->ts, *values = state->value;
    const int64_t *variants = state->variants;
    int64_t at = state->next, why = END;
    for (const int64_t last = state->count - AHEAD; at < end; at++) {
        if (at < last && numbers[at + AHEAD] < table.series_count) {
            const struct row *soon = &table.rows[numbers[at + AHEAD]];
            __builtin_prefetch(soon, 1);
            __builtin_prefetch(soon->stamp, 1);
            __builtin_prefetch(&table.quiet[numbers[at + AHEAD]]);
        }
        uint64_t number = numbers[at];
        if (number >= table.series_count) return UNKNOWN_SERIES;
        const int64_t variant = variants ? variants[at] : 0;
        if (table.quiet[number] <= STATED) {
            if (table.quiet[number] == IGNORED && variant != EARLY) continue;
            why = STATEMENT;
            break;
        }
        // A notification says what is so now, whenever its alert began.
        const bool alert = (variant & ORIGIN_BITS) == ALERT;
        const double value = values[at], ts = times[at] < time && !alert ? times[at] : time;
        state->dated = ts;
        while (table.rows[number].variant != variant && table.next[number]) number = table.next[number];
        struct row *row = &table.rows[number];
        if (row->variant != variant) {
            const bool first = row->variant == UNCLAIMED, stale = ts < stale_before;
            if (value != value || (stale && !first)) continue;
            if (stale || !first) {
                why = UNSEEN;
                break;
            }
            row->variant = variant, row->heard = ts;
        }
        const uint32_t stamp = stamp_of(times[at]);
        if (ts < stale_before || ts < row->ts[0] || (!alert && is_repeat(row, stamp, value))) continue;
        if (row->heard < stale_before && row->heard >= -DBL_MAX) {
            if (value != value) continue;
            state->row = number, why = LAPSED;
            break;
        }
        const double evicted_ts = row->ts[0], evicted_value = row->value[0];
        const int place = file(row, ts, value, stamp);
        const struct range *range = &table.ranges[table.quiet[number]];
        if (range->run_length) count(&table.runs[number], range, ts, value, place == DEPTH - 1);
        const bool within = value == value ? value >= range->low && value <= range->high : range->admits_no_value;
        if (within && (!range->newest_only || ts > row->ts[DEPTH - 2]) &&
            (range->filled_max >= DEPTH || row->ts[DEPTH - 1 - (int)range->filled_max] < -DBL_MAX))
            continue;
        state->row = number, state->place = place, why = LOUD;
        state->evicted_ts = evicted_ts, state->evicted_value = evicted_value;
        break;
    }
    state->next = at;
    return why;
}

// Returns why it stopped. Only a loud sample has been filed.
int64_t skim(struct skim *state) {
    for (;; state->span++) {
        const bool last = state->span + 1 == state->span_count ||
                          state->spans[state->span + 1].position >= state->before;
        const int64_t before = last ? state->before : state->spans[state->span + 1].position;
        const int64_t why = skim_span(state, seek(state, state->next, before));
        if (why != END || last) return why;
    }
}
