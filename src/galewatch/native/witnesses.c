// What a survey reads of one signal's summaries. replica/causes/witnesses.py asks the questions.
//
// Slots are the whole fleet's. Each function returns -1 if it is given one that is out of range.
// `now` is the fold's log time.

#include "summaries.h"
#include "table.h"

enum { RECENT = 8 };  // How many samples a summary remembers, each as one bit.
#define OVERDUE_PERIODS 1.25
// What was elevated for longer while the service was well is not why it fails. The second is for a series that
// was never seen otherwise.
#define LEAD_S_MAX 300.0
#define UNLEARNT_LEAD_S_MAX 20.0

// What one worker tells another of a series, at the log time `at`.
struct told {
    struct summary row;
    double fired_ts, at;
};

struct witnesses {
    // By slot: the worker's own slot, or the complement of a place among the guests. NULL if all are its own.
    const int32_t *places;
    const struct told *guests;
    const uint8_t *told_trouble;  // By the marks of `find_trouble`: whether other workers' bulletins have each.
    const struct summary *rows;  // By own slot, as is the next.
    const int64_t *series;
    bool *may_be_rising;  // By own slot. False only if the newest sample is not elevated.
    const bool *present;  // By series.
    const struct table *table;  // Of the condition that a rollback rests on.
    const double (*ratios)[1 << RECENT];  // By the samples since the onset, and by the bits of the recent ones.
    int64_t slots, own_slots, guest_count;
    double time, unknown_after_s, floor, surely, no_alert;
};

// `Reading` in witnesses.py describes the fields.
struct testimony {
    double ratio, due, heard, bad_at, calm_at, rose_at;
};

struct onset {
    double ts, lately;
    bool is_wary, as_of_now;
};

static inline int64_t place_of(const struct witnesses *w, int64_t slot) {
    return w->places ? w->places[slot] : slot;
}

static inline const struct summary *row_of(const struct witnesses *w, int64_t slot) {
    const int64_t place = place_of(w, slot);
    return place < 0 ? &w->guests[~place].row : &w->rows[place];
}

static bool are_in_range(const struct witnesses *w, const int64_t *slots, int64_t count) {
    for (int64_t at = 0; at < count; at++) {
        if ((uint64_t)slots[at] >= (uint64_t)w->slots) return false;
        if (place_of(w, slots[at]) >= w->own_slots || ~place_of(w, slots[at]) >= w->guest_count) return false;
        __builtin_prefetch(row_of(w, slots[at])), __builtin_prefetch(&row_of(w, slots[at])->learnt);
    }
    return true;
}

// Infinity where the condition does not fire, and NaN where nothing is known. A series that only alerts speak of
// has no summary, and then this says since when it fires. Any other that fires has minus infinity.
static double fired_ts(const struct witnesses *w, int64_t slot, double now) {
    const int64_t own = place_of(w, slot);
    if (own < 0) return w->guests[~own].at > now - w->unknown_after_s ? w->guests[~own].fired_ts : NAN;
    if (!w->table->firing[own]) return w->table->first[own] ? INFINITY : NAN;
    return w->rows[own].heard > -INFINITY ? -INFINITY : smaller(fired_since(w->table, own, now), now);
}

int64_t read_told(const struct witnesses *w, const int64_t *slots, int64_t count, double now, struct told *out) {
    if (!are_in_range(w, slots, count)) return -1;
    for (int64_t at = 0; at < count; at++)
        out[at] = (struct told){*row_of(w, slots[at]), fired_ts(w, slots[at], now), now};
    return count;
}

// Lists those of other workers, of which none has spoken after the log time `since`.
int64_t find_unheard(const struct witnesses *w, const int64_t *slots, int64_t count, double since, int64_t *out) {
    if (!are_in_range(w, slots, count)) return -1;
    int64_t found = 0;
    for (int64_t at = 0; at < count; at++)
        if (place_of(w, slots[at]) < 0 && w->guests[~place_of(w, slots[at])].at <= since) out[found++] = slots[at];
    return found;
}

// Whether what it takes for usual may be a failure that began with the onset, before the summary did.
static inline bool is_doubted(const struct witnesses *w, const struct summary *row, double onset_ts) {
    return row->blind_to >= onset_ts && row->usual > (float)w->floor && row->high & 7;
}

int64_t count_doubted(const struct witnesses *w, const int64_t *slots, int64_t count, double onset_ts) {
    if (!are_in_range(w, slots, count)) return -1;
    int64_t doubted = 0;
    for (int64_t at = 0; at < count; at++) doubted += is_doubted(w, row_of(w, slots[at]), onset_ts);
    return doubted;
}

static struct testimony testify(const struct witnesses *w, int64_t slot, double now, const struct onset *onset) {
    struct summary row = *row_of(w, slot);
    if (onset->is_wary && is_doubted(w, &row, onset->ts)) row.elevated = row.high, row.rose_at = onset->ts;
    const double heard = row.heard, period = row.period, fired = fired_ts(w, slot, now);
    const bool has_recovered = !(row.elevated & 7) && row.calm_at > row.rose_at;
    const int bits = has_recovered ? 0 : row.elevated;
    const bool is_heard = heard >= onset->ts, is_silent = w->time - heard > w->unknown_after_s;
    const bool has_only_alerts = heard == -INFINITY, is_alerting = has_only_alerts && isfinite(fired);
    const bool fires = fired < INFINITY && (!is_silent || has_only_alerts);
    const double rose_at = is_alerting ? fired : row.rose_at;
    const double lead_max = (fires || row.learnt ? LEAD_S_MAX : UNLEARNT_LEAD_S_MAX) + 4 * period;
    const bool is_standing = (bits & 3 || is_alerting) && onset->ts - rose_at > lead_max;

    double ratio;
    if (is_standing) ratio = 1;
    else if (fires || row.calm_at > onset->lately) ratio = w->surely;
    else if (has_only_alerts && fired == INFINITY) ratio = w->no_alert;
    else if (is_silent) ratio = 1;
    // That it was well before the onset says nothing. Then nor may one spike.
    else if (!onset->as_of_now && !is_heard && (bits & 3) != 3) ratio = 1;
    else ratio = w->ratios[is_heard ? (int)smaller((heard - onset->ts) / (period + 1e-6), RECENT - 1) : 0][bits];

    const bool is_open = !is_heard || (ratio > 1 && ratio < w->surely && heard < onset->ts + 1.5 * period);
    return (struct testimony){
        .ratio = ratio,
        .due = is_open && !is_standing ? heard + OVERDUE_PERIODS * period : -INFINITY,
        .heard = heard,
        .bad_at = is_alerting ? w->time : bits & 1 ? heard : -INFINITY,
        .calm_at = row.calm_at,
        .rose_at = ratio > 1 ? rose_at : -INFINITY,
    };
}

int64_t read_witnesses(
    const struct witnesses *w, const int64_t *slots, int64_t count, double now, double onset_ts, double lately,
    bool is_wary, bool as_of_now, struct testimony *out
) {
    if (!are_in_range(w, slots, count)) return -1;
    const struct onset onset = {onset_ts, lately, is_wary, as_of_now};
    for (int64_t at = 0; at < count; at++) out[at] = testify(w, slots[at], now, &onset);
    return count;
}

// RISING if its newest sample is elevated. RISEN if its two newest are, or it fires.
enum trouble { CALM, RISING, RISEN };

static inline enum trouble own_trouble(const struct witnesses *w, int64_t own) {
    const struct summary *row = &w->rows[own];
    const bool fires = w->table->firing[own] > 0;
    if (!(fires || row->elevated & 1) || !w->present[w->series[own]]) return CALM;
    if (w->time - row->heard > w->unknown_after_s && row->heard > -INFINITY) return CALM;
    return fires || (row->elevated & 3) == 3 ? RISEN : RISING;
}

// If two zones have spoken of a subject, its graver state counts.
static inline enum trouble told_trouble(const struct witnesses *w, int64_t slot) {
    return w->told_trouble[2 * slot + 1] ? RISEN : w->told_trouble[2 * slot] ? RISING : CALM;
}

int64_t read_trouble(const struct witnesses *w, const int64_t *slots, int64_t count, uint8_t *out) {
    if (!are_in_range(w, slots, count)) return -1;
    for (int64_t at = 0; at < count; at++) {
        const int64_t own = place_of(w, slots[at]);
        out[at] = own < 0 ? told_trouble(w, slots[at]) : own_trouble(w, own);
    }
    return count;
}

// In order: each own slot that is not calm. It is doubled, with 1 added if it has risen. `out` has room for all.
int64_t find_trouble(const struct witnesses *w, int64_t *out) {
    int64_t found = 0;
    for (int64_t own = 0; own < w->own_slots; own++) {
        if (!(w->may_be_rising[own] | w->table->firing[own])) continue;
        w->may_be_rising[own] = w->rows[own].elevated & 1;
        const enum trouble trouble = own_trouble(w, own);
        if (trouble) out[found++] = 2 * own + (trouble == RISEN);
    }
    return found;
}

// Numbers are doubles, so that one array holds them all.
struct rise {
    double slot, rose_at, heard, period, learnt;
};

// Lists those with an elevated sample among their two newest. `cited` gets the greatest `first` and `last` of all.
int64_t read_rises(const struct witnesses *w, const int64_t *slots, int64_t count, int64_t *cited, struct rise *out) {
    if (!are_in_range(w, slots, count)) return -1;
    int64_t found = cited[0] = cited[1] = 0;
    for (int64_t at = 0; at < count; at++) {
        const struct summary *row = row_of(w, slots[at]);
        if (row->first > cited[0]) cited[0] = row->first;
        if (row->last > cited[1]) cited[1] = row->last;
        if (row->elevated & 3) out[found++] = (struct rise){slots[at], row->rose_at, row->heard, row->period, row->learnt};
    }
    return found;
}
