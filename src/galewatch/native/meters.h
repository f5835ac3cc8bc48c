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
        return true;
    }
    if (is_back) drop_marks_after(t, row, ts);
    return is_back || !has_leapt;
}

// Replaces a counter's `value` with its rate, or with NaN if it has none yet. False if the sample counts for
// nothing. It goes by `ts` as it was sent, since only the sender's clock says how far apart two samples are.
//
// Two neighbouring marks are either neighbouring samples, or at most a quarter of the window apart. So the
// newest mark that is old enough is the newest such sample, or within a quarter of the window's start. Any
// three marks span over a quarter, so the window holds at most eight. `row->ended` dates the last reset.
// `dated` is the earlier of `ts` and the sample's arrival, as `row->heard` is for the newest mark.
static inline bool measure_rate(const struct table *t, struct row *row, double ts, double dated, double *value) {
    struct mark *marks = marks_of(t, row), *newest = marks + t->rule.marks - 1;
    const bool is_timed = follow_clock(t, row, ts, dated, *value);
    if (ts > newest->ts) {
        if (newest->ts && *value < newest->value) {
            for (struct mark *one = marks; one <= newest; one++) one->value -= one->ts ? newest->value : 0;
            row->ended = ts;
        }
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
    *value = is_known ? (*value - from->value) / (ts - from->ts) : NAN;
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
