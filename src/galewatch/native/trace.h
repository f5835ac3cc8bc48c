// A row's past, by the dates of its samples: a few stretches in which they led one way and the state held.
//
// It knows of no deploy. So a notice that comes late can still ask how the row stood at its date, and gets
// the same answer as one that came in time. evidence/deploys/judging/verdicts.py asks.
//
// The newest stretches are exact. To make room, older ones are merged, which blurs them but never makes them
// say anything false.

#pragma once

#include "machine.h"

enum { STRETCHES = 5 };
enum { MIXED = NEITHER + 1 };  // In place of `leads`: its samples lead several ways.
enum { FORGOTTEN = NEITHER };  // In place of `state`: it was in several.

#define PAUSE_GAPS 2.5  // A gap that is this many times the usual one ends a stretch.
#define RECENT_S 300.0  // No notice is expected to ask about an older stretch.

struct stretch {
    double first, last;  // The `ts` of its first sample and of its last.
    int64_t position;  // Of its first sample.
    float gap_s;  // The longest between two of its samples.
    uint16_t count;  // Of its samples. 0 for an empty place.
    uint8_t leads, state;
};

// Of the one sample that a machine has just taken.
static inline struct stretch stretch_of(const struct machine *m, double ts, int64_t position) {
    return (struct stretch){ts, ts, position, 0, 1, m->leads, is_uncleared(m) && m->fired_ts <= ts ? FIRING : m->state};
}

HOT void merge(struct stretch *older, const struct stretch *newer) {
    older->gap_s = larger(larger(older->gap_s, newer->gap_s), newer->first - older->last);
    older->last = larger(older->last, newer->last);
    older->count = older->count + newer->count < UINT16_MAX ? older->count + newer->count : UINT16_MAX;
    if (older->leads != newer->leads) older->leads = MIXED;
    if (older->state != newer->state) older->state = FORGOTTEN;
}

// Whether nothing but noise tells them apart.
static inline bool are_alike(const struct stretch *older, const struct stretch *newer, double usual_s) {
    return older->state == newer->state && newer->first - older->last <= PAUSE_GAPS * usual_s;
}

static inline void begin_stretch(struct stretch trace[STRETCHES], struct stretch sample, double usual_s) {
    int freed = STRETCHES - 1;
    if (trace[freed].count) {
        if (trace[freed - 1].last + RECENT_S > sample.first)
            while (freed && !are_alike(&trace[freed], &trace[freed - 1], usual_s)) freed--;
        freed = freed ? freed : STRETCHES - 1;
        merge(&trace[freed], &trace[freed - 1]);
        freed--;
    }
    memmove(trace + 1, trace, freed * sizeof *trace);
    *trace = sample;
}

// Adds a sample to a trace, which has its newest stretch first. `usual_s` is the time between samples.
HOT void extend(struct stretch trace[STRETCHES], const struct stretch *sample, double usual_s) {
    if (trace->count && trace->leads == sample->leads && are_alike(trace, sample, usual_s)) merge(trace, sample);
    else begin_stretch(trace, *sample, usual_s);
}
