// Which series is which: whether a new series is one that has stopped, at another address.
//
// Samples (table.h) and facts (evidence/facts/facts.py) each say what they know of the two series, and this one
// table answers. Only SAME lets the new series pay the old one's debt, or end its look-alike. UNSURE keeps
// things as they are, so that `lost` or `outlived` pages, and may yet become SAME. OTHER never does.
//
// native/succession.py has the same layouts.

#pragma once

#include "machine.h"

enum { SAME, OTHER, UNSURE };

// In a frame's column of targets: the row is that target's `up`. See evidence/frames/targets.py.
#define IS_UP ((int64_t)1 << 31)

// What Prometheus's `up` has said of the target that a series is scraped from. Each time is a `ts`, or 0.
struct scrapes {
    int64_t target;  // As in a frame, or 0 if the series has none. The bits below IS_UP are its job and address.
    double last;  // Its newest scrape, whether or not that failed.
    double removed;  // The stale marker of its `up`.
    double failed_from, failed_to;  // The first and the last failed scrape of its newest outage.
    int64_t namesakes;  // Which other `up` series have its address, or negative once many have been heard.
    // Only Python reads the rest.
    int64_t witness;  // The sender of an `up` whose scrapes have all succeeded between these two times, or 0.
    double witness_from, witness_to;
};

struct handover {
    bool are_kin;  // Their labels differ only in where their exporter runs.
    bool were_side_by_side;  // Their own samples show that they are two.
    bool holds;  // The old one owes a healthy run, or holds an action back.
    bool is_carried_on;  // The new one took up where the old one stopped.
    int64_t moves;  // ALWAYS, BY_UP or NEVER, as the policy's `follow_exporters` says.
    struct scrapes old;
    int64_t new_target;
    double began;  // The `ts` of the new series' first sample.
    double time, silence_s;
};

// Until when it counts as a target. A scraper that restarts sends no stale markers, so silence ends that too.
static inline double scraped_until(const struct scrapes *s, double silence_s) {
    return s->last > s->removed ? s->last + silence_s : -INFINITY;
}

static inline int succession(const struct handover *h) {
    const bool has_other_target = (h->old.target ^ h->new_target) & (IS_UP - 1);
    if (!h->are_kin || h->were_side_by_side) return OTHER;
    if (!h->holds) return SAME;
    // A pod that is being replaced is scraped beside its successor for a while.
    if (has_other_target && h->old.last > h->began + h->silence_s) return OTHER;
    if (has_other_target && h->time <= scraped_until(&h->old, h->silence_s)) return UNSURE;
    // Only `up` can show that the old target has gone.
    if (has_other_target && h->moves == BY_UP && !h->old.last && !h->old.removed) return UNSURE;
    return h->moves != NEVER && h->is_carried_on ? SAME : UNSURE;
}

// An alert also resolves when its exporter is away. If that may be why one ended at `ended_ts`, this is the time
// until which it could not have fired again. Otherwise it is minus infinity.
static inline double away_until(const struct scrapes *s, double ended_ts, double silence_s) {
    if (s->target && !s->last && !s->removed && s->namesakes >= 0) return INFINITY;  // No `up` has said that it answers.
    if (!s->failed_from || s->failed_from > ended_ts) return -INFINITY;
    // A good scrape may be another's at that address. But no exporter is scraped less often than `silence_s`.
    return s->removed >= s->last ? s->failed_to : s->failed_to + silence_s;
}
