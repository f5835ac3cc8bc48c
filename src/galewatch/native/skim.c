// Folds the samples that only raise their series' newest time, and stops at any that may do more.
// It is the fast half of evidence/observations.py, which keeps each series' quiet range.

#include <stdbool.h>
#include <stdint.h>

// A big table misses the cache at nearly every sample, so its rows are asked for this many samples early.
#define AHEAD 24

struct series {
    double low, high, newest, changed;
};

// With `high` NaN there is no range, and `low` is one of these.
enum { IGNORED, DORMANT };

// From this position on: the log time, and whether samples have a source.
struct span {
    int64_t position;
    double time;
    int64_t sourced;
};

struct skim {
    struct series *table;
    int64_t table_size;
    const int64_t *positions, *series;
    const double *ts, *value;
    int64_t count;
    const struct span *spans;
    int64_t span_count;
    double unknown_after_s, future_s_max;
    int64_t before;  // The position to stop short of.
    int64_t next, span;  // The row to go on from, and the span of the row before.
    double stopped_ts, newest_before;  // Of the sample that it stopped at.
};

static bool is_quiet(const struct series *series, double ts, double value, double stale_before) {
    if (series->low <= series->high) {
        bool lapsed = ts < stale_before ? !(series->newest >= stale_before) : series->newest < stale_before;
        return !(lapsed || value < series->low || value > series->high);
    }
    return __builtin_isnan(series->high) && (series->low == IGNORED || ts < stale_before);
}

// Returns the row of a sample that matters, with its series' newest time already raised.
// Or -1 at the end, or -2 at a series that the table lacks.
int64_t skim(struct skim *state) {
    const struct skim given = *state;
    const uint64_t size = given.table_size;
    int64_t row = given.next, span = given.span, found = -1;
    for (; found < 0 && row < given.count && given.positions[row] < given.before; row++) {
        if (row + AHEAD < given.count && (uint64_t)given.series[row + AHEAD] < size)
            __builtin_prefetch(&given.table[given.series[row + AHEAD]], 1);
        if ((uint64_t)given.series[row] >= size) return -2;
        while (span + 1 < given.span_count && given.spans[span + 1].position <= given.positions[row]) span++;

        struct series *series = &given.table[given.series[row]];
        const double time = given.spans[span].time, newest = series->newest;
        const double ts = given.ts[row] > time + given.future_s_max ? time : given.ts[row];
        if (given.spans[span].sourced && ts <= newest) continue;
        if (!is_quiet(series, ts, given.value[row], time - given.unknown_after_s))
            found = row, state->stopped_ts = ts, state->newest_before = newest;
        series->newest = newest > ts ? newest : ts;
    }
    state->next = row, state->span = span;
    return found;
}
