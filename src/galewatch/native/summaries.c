// What a worker's summaries do with each sample. replica/causes/summaries.py says what they are for.

#include "summaries.h"

#include "machine.h"

enum {
    TAKEN_MAX = 3,  // Of one series' samples in one run, only so many of the newest are taken.
    LEARNT_MIN = 6,  // Until it has so many healthy samples, a series is judged by its condition.
    LEARNT_MAX = 64,  // What is usual is an average over about so many.
    PREFETCHED = 16,
};
#define BUSY_S 0.3f  // A series that reports more often is only sampled.
#define NEW_USUAL_AFTER_S 3600.0  // A series that has stayed elevated so long without firing has a new usual level.
#define VALUE_MAX 1e30  // Sums of values must not overflow a float.
#define IS_MARKED(variant) ((variant) >> 61 & 3)

// One signal's summaries. Values and thresholds are multiplied by `sign`, so that higher is worse.
struct summaries {
    struct summary *rows;
    uint8_t *taken;  // By row. All are 0 between calls.
    bool *may_be_rising;  // By row. Each elevated sample sets it, which spares a search for those from reading every row.
    const int32_t *places;  // By series: its row plus `first_place`, if it is of this signal.
    const bool *present;  // By series.
    int64_t series_count, first_place, row_count;
    double sign, fires, clears, floor, spreads, rise_min, unknown_after_s;
    int64_t between_calm, blips;  // Counts samples between two calm ones, and those of them that were elevated.
};

// A sample is elevated above this. One that would fire always is.
static inline float limit_of(const struct summaries *s, const struct summary *row) {
    if (row->learnt < LEARNT_MIN) return s->clears;
    const float fires = s->fires;
    const float by_spread = (float)s->spreads * row->spread, by_share = (float)s->rise_min * (fires - row->usual);
    const float limit = row->usual + (by_spread > by_share ? by_spread : by_share);
    return limit < fires ? limit : fires;
}

static inline void learn(struct summary *row, float value) {
    const float weight = 1 / (row->learnt + 1.0f);
    row->spread += weight * ((row->learnt ? fabsf(value - row->usual) : 0) - row->spread);
    row->usual += weight * (value - row->usual);
    row->learnt += row->learnt < LEARNT_MAX;
}

// A sample that is late, or is the newest again, is dropped.
static inline void take(struct summaries *s, struct summary *row, double ts, double sent, int64_t position) {
    const double turned = s->sign * sent;
    const float value = turned > VALUE_MAX ? VALUE_MAX : turned < -VALUE_MAX ? -VALUE_MAX : turned;
    if (!(ts > row->heard || (ts == row->heard && value != row->value))) return;

    const bool is_elevated = value > limit_of(s, row);
    const uint8_t before = row->elevated, now = before << 1 | is_elevated;
    row->elevated = now;
    if (is_elevated) s->may_be_rising[row - s->rows] = true;
    row->high = row->high << 1 | is_elevated | (value > (float)s->floor);
    if (row->blind_to > -INFINITY && row->learnt < LEARNT_MIN) row->blind_to = ts;
    if (is_elevated && !(before & 3)) row->rose_at = ts, row->first = position;
    if ((now & 15) == 14) row->calm_at = ts;  // The first calm sample after three elevated ones.
    if (!(now & 5) && row->learnt >= 2) s->between_calm++, s->blips += now >> 1 & 1;

    // A lone high sample that would clear is learnt too. Otherwise a spread that began too narrow could never widen.
    const bool is_lone = !(before & 1) && value < (float)s->clears;
    const bool is_new_level = ts - row->rose_at > NEW_USUAL_AFTER_S && value <= (float)s->fires;
    if (!is_elevated || is_lone || is_new_level) learn(row, value);

    // A sender's batch may hold several samples, so it is the longest of the recent gaps that counts.
    const double gap = row->heard > -INFINITY ? ts - row->heard : 0, faded = 0.8f * row->period;
    const double period = gap > faded ? gap : faded;
    row->period = period < s->unknown_after_s ? period : s->unknown_after_s;
    row->heard = ts, row->value = value, row->last = position;
}

struct chosen {
    uint32_t at, row;
};

// Takes a run's samples of this signal, none dated later than `time`. Those of a busy series that is well known
// count only if they come `gap_s` after the last that was taken. `variants` may be null. `room` is for `count`.
int64_t summarise(
    struct summaries *s, const int64_t *positions, const int64_t *series, const double *ts, const double *value,
    const int64_t *variants, int64_t count, double time, double gap_s, struct chosen *room
) {
    int64_t found = 0, kept = count;
    for (int64_t at = 0; at < count; at++) {
        const int64_t one = (uint64_t)series[at] < (uint64_t)s->series_count ? series[at] : 0;
        const uint32_t row = s->places[one] - s->first_place;
        room[found] = (struct chosen){at, row};
        found += (row < s->row_count) & s->present[one];
    }
    // Newest first. What is kept moves to the end of `room`, which never overtakes what has yet to be read.
    while (found-- > 0) {
        const struct chosen one = room[found];
        if (found >= PREFETCHED) {
            const struct summary *coming = &s->rows[room[found - PREFETCHED].row];
            __builtin_prefetch(coming, 1), __builtin_prefetch(&coming->learnt, 1);
        }
        if (!isfinite(value[one.at])) continue;
        if (variants && (IS_MARKED(variants[one.at]) || ORIGIN(variants[one.at]) == ALERT)) continue;
        const struct summary *row = &s->rows[one.row];
        const bool is_due = ts[one.at] - row->heard >= gap_s || row->period >= BUSY_S || row->learnt < LEARNT_MAX / 4;
        if (is_due && s->taken[one.row] < TAKEN_MAX) s->taken[one.row]++, room[--kept] = one;
    }
    for (; kept < count; kept++) {
        const struct chosen one = room[kept];
        s->taken[one.row] = 0;
        take(s, &s->rows[one.row], ts[one.at] < time ? ts[one.at] : time, value[one.at], positions[one.at]);
    }
    return 0;
}

// Sets `exceeds` for each of these rows, which need not be the signal's own: whether its newest value is elevated.
int64_t exceed_limits(const struct summaries *s, const struct summary *rows, int64_t count, bool *exceeds) {
    for (int64_t at = 0; at < count; at++) exceeds[at] = rows[at].value > limit_of(s, &rows[at]);
    return 0;
}
