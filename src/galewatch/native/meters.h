// Meters: they turn a counter into its rate, and texts into how many lately matched a pattern.
//
// Such a signal has one more table, before those of its conditions. Its rows use no machine and no buffer.
// Each has a few marks instead, the oldest first. An empty mark is all zeros.

#pragma once

#include "table.h"

enum { NO_MATCH = 1 };  // In place of the hash of a text. See evidence/frames/provenance.py.

// Of a counter: a sample, less what the counter has lost at its resets since. Of a text: a match, and its hash.
struct mark {
    double ts, value;
};

static inline struct mark *marks_of(const struct table *t, struct row *row) { return (struct mark *)(BUFFER_TS(t, row) + DEPTH); }

// More of what a counter's row knows. It lies in the unused buffer's values, and NaN is for what is not known.
struct past {
    double least_lag_s;  // The shortest time lately from a sample's date to its arrival.
    double first;  // The total at the first sample of the count which the newest mark belongs to.
    double doubted;  // The date of the last DOUBTFUL step, while that is in the window.
    double doubt;  // The most that such steps would add to the rate, if they were resets.
};

static inline struct past *past_of(struct row *row) { return (struct past *)row->value; }

// Forgets the marks that are dated after `ts`, so that a sample which was dated ahead of log time does not make
// those after it late. If one of them was a reset, it has changed the older marks, and they go too.
static inline void drop_marks_after(const struct table *t, struct row *row, double ts) {
    struct mark *marks = marks_of(t, row);
    int64_t kept = 0;
    while (row->ended <= ts && marks[kept].ts <= ts) kept++;
    const int64_t dropped = t->rule.marks - kept;
    memmove(marks + dropped, marks, kept * sizeof *marks);
    memset(marks, 0, dropped * sizeof *marks);
    if (row->ended > ts) row->ended = 0;
}

// Moves the marks along with a sender's clock that has leapt by more than the window, ahead of log time or back,
// so that the step across the leap is timed by its arrivals. False if the sample can have no value.
// Where the counter also falls, a reset cannot be told from a late copy, and the marks do not follow.
static inline bool follow_clock(const struct table *t, struct row *row, double ts, double dated, double value) {
    struct mark *marks = marks_of(t, row), *newest = marks + t->rule.marks - 1;
    const double leap_s = ts - dated - larger(newest->ts - row->heard, 0);
    // A late sample from a clock that is still fast lies nearer to the newest mark than to its own arrival.
    const bool is_back = ts > row->heard && ts - dated < newest->ts - ts;
    const bool has_leapt = (is_back ? -leap_s : leap_s) > t->rule.window_s;
    if (has_leapt && value >= newest->value && row->ended < newest->ts) {
        for (struct mark *one = marks; one <= newest; one++) one->ts += one->ts ? leap_s : 0;
        row->ended += row->ended ? leap_s : 0;
        past_of(row)->doubted += leap_s;
        return true;
    }
    if (is_back) drop_marks_after(t, row, ts);
    return is_back || !has_leapt;
}

// What a counter's row knows beside its marks. It lies in the unused buffer, and 0 is for what is not known.
struct counter {
    double next_start;  // The start time that came with the sample which is to follow.
    double start;  // That of the count which the newest mark belongs to.
    double unknown_start;  // The last that was its own sample's time. OTLP means by this that the count began earlier.
    double gap_s;  // Between the two newest samples.
};

static inline struct counter *counter_of(struct row *row) { return (struct counter *)row->sent_ts; }

#define OVERLAP_S 10.0  // For so long a process may still report after its successor has started.
#define START_JITTER_S 1.0  // A start time that is worked out from an uptime wavers by this much.

// The start time of the sample that is dated `ts`, or 0.
static inline double take_start(struct counter *counter, double ts) {
    const double start = counter->next_start;
    counter->next_start = 0;
    if (start == ts) counter->unknown_start = start;
    return start > counter->unknown_start ? start : 0;
}

// Starts are compared with each other where possible, since another clock may have dated the samples.
static inline bool is_new_start(const struct counter *counter, const struct mark *newest, double start) {
    if (!start || start == counter->start) return false;
    if (!counter->start) return start >= newest->ts - OVERLAP_S;
    return start > counter->start + START_JITTER_S || (start >= newest->ts && counter->start < newest->ts);
}

enum step { RISEN, RESET, STALE, DOUBTFUL, UNTOLD };

// What a counter did between its newest mark and a later sample. A STALE sample was read before that mark.
// A DOUBTFUL step is a rise or a reset. The marks take it for a rise, which is the smaller.
static inline enum step step_of(const struct table *t, struct row *row, const struct mark *newest, double ts, double value, double start, double discovered_s) {
    const struct counter *counter = counter_of(row);
    if (!newest->ts) return RISEN;
    if (is_new_start(counter, newest, start)) {
        // A sender that passes on another's total, such as the kernel's, gives it a new start whenever it restarts itself.
        const bool is_old = newest->ts - counter->start > 2 * larger(t->rule.window_s, t->rule.unknown_after_s);
        // A total that was mostly there at the oldest mark, or at its first sample, was not seen to be
        // counted under this start either.
        const struct mark *oldest = newest;
        while (oldest > marks_of(t, row) && oldest[-1].ts) oldest--;
        const bool was_there = 2 * oldest->value > newest->value || 2 * past_of(row)->first > newest->value;
        return (is_old || was_there) && newest->value <= value && value < 2 * newest->value ? DOUBTFUL : RESET;
    }
    if (start < counter->start && ts - row->ended <= OVERLAP_S) return STALE;
    if (value >= newest->value) return RISEN;
    // A scraper dates a sample when it asks, so with two scrapers the later sample can be the older reading. But a
    // scrape ends before that scraper's next begins, so they cross only within one interval.
    const bool has_one_sender = ORIGIN(row->variant) == PLAIN || has_replica_label(row->variant);
    const bool may_have_crossed = !has_one_sender && ts - newest->ts < least_gap(interval_of(&t->rule, row->variant, discovered_s));
    if (start && start == counter->start) return may_have_crossed ? STALE : DOUBTFUL;
    if (!may_have_crossed) return RESET;
    return lacks_interval(&t->rule, row->variant, discovered_s) ? DOUBTFUL : STALE;
}

#define LAG_CREEP 0.05  // The least lag rises by this share of each gap, so that it follows a clock which falls behind.

// Whether the sender's clock may have stepped forwards since the newest mark, by enough to matter. The gap is then
// longer than the last one, and than that between the two arrivals, and the counter has not risen to match.
// A batch of uneven samples can look the same, but its lag is no shorter than the earlier batches' was.
// `ahead_from` dates the last arrival, or is 0.
static inline bool may_have_stepped(const struct table *t, struct row *row, const struct mark *newest, double ts, double value, double time) {
    const double gap_s = ts - newest->ts, real_s = larger(counter_of(row)->gap_s, time - row->ahead_from);
    const double slack_s = larger(t->rule.window_s / 10, 1);
    if (!newest[-1].ts || gap_s - real_s <= slack_s || past_of(row)->least_lag_s - (time - ts) <= slack_s) return false;
    const double rate = (newest->value - newest[-1].value) / (newest->ts - newest[-1].ts);
    return value - newest->value < rate * (gap_s + real_s) / 2;
}

// Replaces a counter's `value` with its rate, or with NaN if it has none yet. False if the sample counts for
// nothing. It goes by `ts` as it was sent, since only the sender's clock says how far apart two samples are.
//
// Two neighbouring marks are either neighbouring samples, or at most a quarter of the window apart. So the
// newest mark that is old enough is the newest such sample, or within a quarter of the window's start. Any
// three marks span over a quarter, so the window holds at most eight. `row->ended` dates the last reset.
// `dated` is the earlier of `ts` and the sample's arrival, as `row->heard` is for the newest mark.
// The true rate may be higher by the row's `doubt`.
static inline bool measure_rate(const struct table *t, struct row *row, double ts, double dated, double time, double discovered_s, double *value) {
    struct mark *marks = marks_of(t, row), *newest = marks + t->rule.marks - 1;
    const bool is_timed = follow_clock(t, row, ts, dated, *value);
    struct counter *counter = counter_of(row);
    struct past *past = past_of(row);
    const double start = take_start(counter, ts);
    if (ts > newest->ts) {
        enum step step = step_of(t, row, newest, ts, *value, start, discovered_s);
        if (step == STALE) return false;
        if (step == RISEN && may_have_stepped(t, row, newest, ts, *value, time)) step = UNTOLD;
        const double least_s = past->least_lag_s + LAG_CREEP * (time - row->ahead_from);
        past->least_lag_s = least_s < time - ts ? least_s : time - ts;
        row->ahead_from = time;
        counter->gap_s = newest->ts ? ts - newest->ts : 0;
        counter->start = step == RISEN && newest->ts ? larger(counter->start, start) : start;
        if (step != RISEN) row->ended = ts;
        if (step != RISEN || !newest->ts) past->first = *value;
        if (step == DOUBTFUL) past->doubt = larger(past->doubt > 0 ? past->doubt : 0, newest->value / counter->gap_s);
        if (step == DOUBTFUL || past->doubted > ts) past->doubted = ts;
        if (step == UNTOLD) memset(marks, 0, t->rule.marks * sizeof *marks);
        if (step == RESET)
            for (struct mark *one = marks; one <= newest; one++) one->value -= one->ts ? newest->value : 0;
        if (ts - newest[-1].ts > t->rule.window_s / 4) memmove(marks, marks + 1, (t->rule.marks - 1) * sizeof *marks);
        *newest = (struct mark){ts, *value};
    } else {
        // A late sample is never taken for a reset. It counts only where it fits between the marks beside it.
        const struct mark *after = newest;
        while (after > marks && after[-1].ts >= ts) after--;
        if (after == marks || after->ts == ts || ts < row->ended || *value > after->value || *value < after[-1].value) return false;
    }
    const struct mark *from = newest;
    while (from > marks && ts - from->ts < t->rule.window_s - ROUNDING_S) from--;
    const bool is_known = is_timed && from->ts && ts - from->ts >= t->rule.window_s - ROUNDING_S;
    if (ts == newest->ts && from->ts >= past->doubted) past->doubted = past->doubt = NAN;
    *value = is_known ? larger(*value - from->value, 0) / (ts - from->ts) : NAN;
    return is_known || ts == newest->ts;
}

// Sets `value` to the number of matches in the window that ends at `ts`. `hash` is 0 for a text that does not
// match. False if it is a match that has been counted before.
//
// A row has more marks than any threshold asks for, so a count that fills them all is high enough.
// `row->ended` dates the newest match that found no room. While that is in the window, a lower count is not known.
static inline bool count_text(const struct table *t, struct row *row, double ts, uint32_t hash, double *value) {
    struct mark *marks = marks_of(t, row);
    const int64_t room = t->rule.marks;
    if (hash) {
        int64_t older = 0;
        for (int64_t at = 0; at < room; at++) {
            if (marks[at].value == hash) return false;
            older += marks[at].ts <= ts;
        }
        row->ended = larger(row->ended, older ? marks->ts : ts);
        if (!older) return false;
        memmove(marks, marks + 1, (older - 1) * sizeof *marks);
        marks[older - 1] = (struct mark){ts, hash};
    }
    const double start = ts - t->rule.window_s;
    int64_t count = 0;
    for (int64_t at = room - 1; at >= 0 && marks[at].ts > start; at--) count += marks[at].ts <= ts;
    *value = count == room || row->ended <= start ? count : NAN;
    return !isnan(*value) || ts >= row->heard;
}
