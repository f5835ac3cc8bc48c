// Folds the samples that only raise their series' newest time, and stops at any that may do more.
// It is the fast half of evidence/observations.py, which keeps each series' quiet range.

#include <stdbool.h>
#include <stdint.h>

// A big table misses the cache at nearly every sample, so its rows are asked for this many samples early.
#define AHEAD 48

struct series {
    double low, high, newest, changed;
};

// With `high` NaN there is no range, and `low` is one of these.
enum { IGNORED, DORMANT };

enum { END = -1, UNKNOWN_SERIES = -2 };

// From this position on: the log time, and whether samples have a source.
struct span {
    int64_t position;
    double time;
    int64_t sourced;
};

struct skim {
    struct series *table;
    int64_t table_size;
    const int64_t *positions;
    const uint64_t *series;
    const double *ts, *value;
    int64_t count;
    const struct span *spans;
    int64_t span_count;
    double unknown_after_s, future_s_max;
    int64_t before;  // The position to stop short of.
    int64_t next, span;  // Where to go on from.
    double stopped_ts, newest_before;  // Of the sample that it stopped at.
};

static bool is_quiet(const struct series *series, double ts, double value, double stale_before) {
    if (series->low <= series->high) {
        bool lapsed = ts < stale_before ? !(series->newest >= stale_before) : series->newest < stale_before;
        return !(lapsed || value < series->low || value > series->high);
    }
    return __builtin_isnan(series->high) && (series->low == IGNORED || ts < stale_before);
}

// The first row, from `row` on, that is at or after a position.
static int64_t seek(const struct skim *state, int64_t row, int64_t position) {
    int64_t end = state->count;
    while (row < end) {
        const int64_t middle = row + (end - row) / 2;
        if (state->positions[middle] < position) row = middle + 1;
        else end = middle;
    }
    return row;
}

// Skims up to row `end`, all within the present span.
static int64_t skim_span(struct skim *state, int64_t end) {
    const struct span span = state->spans[state->span];
    const double stale_before = span.time - state->unknown_after_s, ts_max = span.time + state->future_s_max;
    const uint64_t size = state->table_size, *numbers = state->series;
    const double *times = state->ts, *values = state->value;
    struct series *table = state->table;
    for (int64_t row = state->next, last = state->count - AHEAD; row < end; row++) {
        if (row < last && numbers[row + AHEAD] < size) __builtin_prefetch(&table[numbers[row + AHEAD]], 1);
        if (numbers[row] >= size) return UNKNOWN_SERIES;
        struct series *series = &table[numbers[row]];
        const double newest = series->newest, ts = times[row] > ts_max ? span.time : times[row];
        if (span.sourced && ts <= newest) continue;
        const bool quiet = is_quiet(series, ts, values[row], stale_before);
        series->newest = newest > ts ? newest : ts;
        if (!quiet) {
            state->next = row + 1, state->stopped_ts = ts, state->newest_before = newest;
            return row;
        }
    }
    state->next = end;
    return END;
}

// Returns the row of a sample that matters, with its series' newest time already raised.
int64_t skim(struct skim *state) {
    for (;; state->span++) {
        const bool last = state->span + 1 == state->span_count ||
                          state->spans[state->span + 1].position >= state->before;
        const int64_t before = last ? state->before : state->spans[state->span + 1].position;
        const int64_t found = skim_span(state, seek(state, state->next, before));
        if (found != END || last) return found;
    }
}
