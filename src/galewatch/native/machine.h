// One condition on one variant, as a state machine that takes samples in order of `ts`.
//
//     CLEAR ◀──▶ FIRING      after a whole run of samples that lead there
//     UNKNOWN ──▶ either     likewise. A machine is unknown after silence, an edit or a retraction
//     any ──▶ CLEAR          at a deploy, if the rule says so
//
// `step` is given a pointer into its row's timestamps, so it can look back at earlier ones without keeping
// them. Under a rule with `out_of`, the row also keeps which of those samples were bad: see `bad_beside`.

#pragma once

#include <math.h>
#include <stdbool.h>
#include <stdint.h>
#include <string.h>

// For what nearly every sample runs. The compiler inlines little into a function as large as the fold.
#define HOT __attribute__((always_inline)) static inline

// NEITHER is for a value between the thresholds, or none.
enum { CLEAR, FIRING, UNKNOWN, NEITHER };

// Who sent a variant, and its other parts. See evidence/frames/variants.py.
enum { PLAIN, SCRAPE, RULE, ALERT };
#define ORIGIN(variant) ((variant) & 3)
#define REPLICA(variant) ((variant) >> 2 & 0x3FFF)
#define LABELS(variant) ((variant) >> 16 & 0xFFFFFFFF)
#define FAMILY(variant) ((variant) >> 48 & 0x1FFF)

#define USUAL_SCRAPE_S 15.0
#define BUSY_JITTER_S 0.1
#define ONE_WRITER_S 0.001f  // The interval that marks a sender which is no scraper. See evidence/frames/provenance.py.
#define ROUNDING_S 1e-6  // The difference of two Unix times, as doubles, is off by less than this.

enum { DEPTH = 4 };  // How many samples a row's buffer holds.
enum { ALWAYS, BY_UP, NEVER };  // When a debt may pass to another address. See succession.h.

enum { NO_METER, RATE, PATTERN };  // See meters.h.

// A threshold that is met from below has a sign of -1, and its value negated.
struct rule {
    double fires_sign, fires, clears_sign, clears;
    double scrape_s;  // As the policy declares it, or 0.
    double assumed_scrape_s;  // For a variant that `lacks_interval`.
    double unknown_after_s;
    double for_s, clears_for_s;  // How long a run must last, to fire and to clear.
    double window_s;  // Of a meter.
    double late_s;  // A sample that takes longer to come is late. See `follow_lag` and `take_sign_of_life` in fold.c.
    double silent_for_s;  // If not 0, it reads silence. See evidence/conditions/arrivals.py.
    int64_t samples, clears_samples;  // How many samples a run must have.
    int64_t out_of;  // If not 0, it fires when `samples` of the last so many are bad.
    int64_t is_reset_by_deploy, debts_outlast_resets;
    int64_t exporters_move;  // Whether a variant may take the place of an ended one of its family.
    int64_t debts_move;  // When it may do so with one that owes a healthy run.
    int64_t meter, marks;  // What a meter's table measures, and how many marks each of its rows keeps.
    int64_t is_queried;  // Whether its samples are a query's answers, which either server of a pair may give.
    int64_t earlier;  // How many timestamps a row keeps of samples that have left its buffer.
    int64_t is_usual;  // Whether `samples` in a row change the state both ways, and a row can date so many.
};

// How late a variant's samples come, in whole seconds. All are 0 until one is late.
struct lag {
    uint32_t behind_until;  // The log time until which its sender counts as catching up.
    uint8_t behind_for_s;  // How long before that it began to.
    uint8_t fallen_for_s : 7;  // How long before that it last fell behind. See `has_lost_its_pace` for 0.
    uint8_t is_gaining : 1;  // It has gained since then, so it counts as catching up until a sample shows otherwise.
    uint16_t least_s;  // The least lag since it fell behind, or that of its last sample if that came in time.
};

// Whether it has fallen behind its usual lag, which is then `least_s`. Only a return to that ends this wait.
static inline bool has_lost_its_pace(const struct lag *lag) { return lag->is_gaining && !lag->fallen_for_s; }

static inline double end_of_wait(const struct lag *lag) {
    return lag->is_gaining ? INFINITY : lag->behind_until ? (double)lag->behind_until : -INFINITY;
}

struct machine {
    double dated;  // When the newest whole run that agrees with the state began. If unknown: since when.
    double fired_ts, cleared_ts;  // It last fired from the one until the other. Infinite until it happens.
    int64_t proof_first, proof_last;  // The positions of the run that brought it to this state.

    // The newest samples in a row that lead one way, which may be the state's own.
    double first_ts;
    int64_t first_position, last_position;
    float longest_gap_s;
    float discovered_s;  // The scrape interval that came with the samples, or 0.
    struct lag lag;

    uint16_t count;  // Of the run.
    uint16_t stands_in;  // While it fires in the place of an instance that left: the samples still to come.
    uint8_t state, leads;
    uint8_t resets_owed;  // How many of its series' newest deploys it has yet to take.
    uint8_t : 1;  // Stored rows have `window` above this bit.
    uint8_t window : 7;  // With `out_of`: how many of its newest samples count. None from before it cleared does.
};

static inline struct machine new_machine(int state, double ts) {
    return (struct machine){.dated = state == UNKNOWN ? ts : -INFINITY, .fired_ts = INFINITY,
                            .cleared_ts = INFINITY, .state = state, .leads = NEITHER};
}

static inline uint32_t hash_of(double number) {
    uint64_t bits;
    memcpy(&bits, &number, sizeof bits);
    return bits ^ bits >> 32;
}

// Of a sample whose `ts`, as it was sent, has the hash `stamp`.
static inline uint32_t fingerprint_of(uint32_t stamp, double value) { return stamp * 0x9E3779B1u + hash_of(value); }

static inline double larger(double one, double other) { return one > other ? one : other; }
static inline double smaller(double one, double other) { return one < other ? one : other; }

static inline int leads_by(const struct rule *rule, double value) {
    if (value * rule->fires_sign > rule->fires) return FIRING;
    return value * rule->clears_sign > rule->clears ? CLEAR : NEITHER;
}

static inline int64_t samples_toward(const struct rule *rule, int state) { return state == CLEAR ? rule->clears_samples : rule->samples; }
static inline double span_toward(const struct rule *rule, int state) { return state == CLEAR ? rule->clears_for_s : rule->for_s; }

static inline bool fired_at(const struct machine *m, double ts) { return m->fired_ts <= ts && ts < m->cleared_ts; }

// Whether it has fired, and has not cleared since. An edit may have made it unknown meanwhile.
static inline bool is_uncleared(const struct machine *m) { return m->fired_ts < INFINITY && m->cleared_ts == INFINITY; }

static inline void become(struct machine *m, int state, double ts) {
    if (state == FIRING && !is_uncleared(m)) m->fired_ts = ts, m->cleared_ts = INFINITY;
    else if (state != FIRING && is_uncleared(m)) m->cleared_ts = ts;
    m->state = state;
}

// For a state that no run brought about.
static inline void clear_without_proof(struct machine *m, double ts) {
    become(m, CLEAR, ts);
    m->proof_first = m->proof_last = m->stands_in = 0, m->dated = -INFINITY;
}

// What is one reading

// The time since the sample before. Infinite if there was none.
static inline double gap_before(const double *ts) { return ts[-1] == -INFINITY ? INFINITY : ts[0] - ts[-1]; }

static inline bool has_replica_label(int64_t variant) { return LABELS(variant) && REPLICA(variant); }

// Whether a variant may repeat one scrape under new dates, and nothing says how often it is scraped.
// `discovered_s` is the interval that came with its samples, or 0.
static inline bool lacks_interval(const struct rule *rule, int64_t variant, double discovered_s) {
    if (discovered_s || rule->scrape_s) return false;
    return ORIGIN(variant) == RULE || (ORIGIN(variant) == SCRAPE && !has_replica_label(variant));
}

// How far apart two samples must be dated to be two readings. It is never inferred from the samples.
HOT double interval_of(const struct rule *rule, int64_t variant, double discovered_s) {
    if (ORIGIN(variant) == PLAIN) return rule->is_queried ? rule->scrape_s : 0;
    if (lacks_interval(rule, variant, discovered_s)) return rule->assumed_scrape_s;
    return discovered_s ? discovered_s : rule->scrape_s;
}

// A busy server dates a scrape late, and so the next one seems early. Two scrapes are still this far apart.
static inline double least_gap(double interval_s) {
    return interval_s - larger(0.01 * interval_s, smaller(0.1 * interval_s, BUSY_JITTER_S));
}

// How long the run must last to hold as many scrapes as the rule asks for samples.
HOT double span_of_scrapes(const struct machine *m, const struct rule *rule, int64_t variant) {
    const double interval_s = interval_of(rule, variant, m->discovered_s);
    return interval_s > ONE_WRITER_S ? least_gap((samples_toward(rule, m->leads) - 1) * interval_s) : 0;
}

// Whether the run, with its last sample at `ts`, is enough to change the state.
static inline bool is_whole(const struct machine *m, const struct rule *rule, int64_t variant, double ts) {
    const double span_s = larger(span_toward(rule, m->leads), span_of_scrapes(m, rule, variant));
    return m->count >= samples_toward(rule, m->leads) && ts - m->first_ts >= span_s - ROUNDING_S;
}

// When the newest whole run began, if it must last for `span_s`. The run in progress ends at `ts`, and is whole.
// If the row no longer has that sample's date, this is early by at most the run's longest gap.
static inline double start_of_span(const struct machine *m, const struct rule *rule, const double *ts, double span_s) {
    const int64_t gaps = samples_toward(rule, m->leads) - 1;
    const double latest = *ts - span_s + ROUNDING_S;
    for (int64_t back = gaps; back <= rule->earlier && back < m->count; back++)
        if (ts[-back] <= latest) return ts[-back];
    const double start = larger(m->first_ts, smaller(latest - m->longest_gap_s, *ts - gaps * (double)m->longest_gap_s));
    return m->dated <= latest ? larger(start, m->dated) : start;
}

// So many out of the last so many

// Under such a rule a row's timestamps are followed by as many numbers. Each is its sample's position if that
// was bad, AFRESH if no earlier sample counts with later ones, and otherwise 0.
enum { AFRESH = -1 };

static inline int64_t *bad_beside(const struct rule *rule, const double *ts) { return (int64_t *)(ts + rule->earlier + DEPTH); }

// The newest bad samples that count, and no more than would make it fire.
struct tally {
    int count;
    double first_ts;
    int64_t first_position, last_position;
};

// The machine's last sample is at `ts`.
static inline struct tally tally_bad(const struct machine *m, const struct rule *rule, int64_t variant, const double *ts) {
    const int64_t *bad = bad_beside(rule, ts);
    const double gap_s = least_gap(interval_of(rule, variant, m->discovered_s));
    struct tally found = {0, INFINITY, INT64_MAX, 0};
    for (int back = 0; back < m->window && found.count < rule->samples && bad[-back] != AFRESH; back++) {
        if (!bad[-back] || found.first_ts - ts[-back] < gap_s) continue;
        found.count++, found.first_ts = ts[-back];
        if (bad[-back] < found.first_position) found.first_position = bad[-back];
        if (bad[-back] > found.last_position) found.last_position = bad[-back];
    }
    return found;
}

// Transitions

// Takes a bad sample under a rule with `out_of`. True if it fires by this one and earlier ones.
static inline bool step_out_of(struct machine *m, const struct rule *rule, int64_t variant, const double *ts) {
    const struct tally bad = tally_bad(m, rule, variant, ts);
    if (bad.count < rule->samples) return false;
    if (m->state != FIRING) become(m, FIRING, *ts), m->proof_first = bad.first_position, m->proof_last = bad.last_position;
    m->dated = bad.first_ts;
    return true;
}

// Takes any other sample. True if the run is whole and agrees with the state.
static inline bool step_in_run(struct machine *m, const struct rule *rule, int64_t variant, const double *ts) {
    const int leads = m->leads;
    const double span_s = larger(span_toward(rule, leads), span_of_scrapes(m, rule, variant));
    const bool is_timed = span_s > 0;
    m->longest_gap_s = is_timed && m->count > 1 ? larger(m->longest_gap_s, gap_before(ts)) : 0;
    if (leads == NEITHER || !is_whole(m, rule, variant, *ts)) return false;
    if (leads != m->state) {
        become(m, leads, *ts);
        m->proof_first = m->first_position, m->proof_last = m->last_position, m->window = 0;
    }
    const int64_t samples = samples_toward(rule, leads);
    if (is_timed) m->dated = start_of_span(m, rule, ts, span_s);
    else if (samples - 1 <= rule->earlier) m->dated = ts[1 - samples];
    else m->dated = m->first_ts, m->count = 0;  // Runs too long to look back on go end to end.
    return true;
}

// Takes a sample that is in its run already.
__attribute__((noinline, unused)) static void step_by_rule(
    struct machine *m, const struct rule *rule, int64_t variant, const double *ts, double value
) {
    const int leads = m->leads;
    if (m->window < rule->out_of) m->window++;
    const bool agrees = rule->out_of && leads == FIRING ? step_out_of(m, rule, variant, ts) : step_in_run(m, rule, variant, ts);
    if (!m->stands_in || isnan(value)) return;
    // It fires in another's place for as long as its own samples could not yet have made it fire.
    const bool lacks_only_time = m->stands_in == 1 && leads == FIRING && m->count >= rule->samples;
    if (agrees) m->stands_in = 0;
    else if (!lacks_only_time && !--m->stands_in) clear_without_proof(m, *ts);
}

HOT void step(
    struct machine *m, const struct rule *rule, int64_t variant, const double *ts, double value, int64_t position
) {
    const int leads = leads_by(rule, value);
    if (leads != m->leads || !m->count)
        m->leads = leads, m->count = 0, m->first_ts = *ts, m->first_position = m->last_position = position;
    if (position < m->first_position) m->first_position = position;
    if (position > m->last_position) m->last_position = position;
    m->count += m->count < UINT16_MAX;
    // A short cut for nearly every sample. `step_in_run` would do the same.
    const double span_s = span_of_scrapes(m, rule, variant);
    if (rule->is_usual && leads == m->state && !m->stands_in && (!span_s || *ts - ts[1 - rule->samples] >= span_s)) {
        m->longest_gap_s = span_s && m->count > 1 ? larger(m->longest_gap_s, gap_before(ts)) : 0, m->window = 0;
        if (m->count >= rule->samples) m->dated = ts[1 - rule->samples];
    } else {
        step_by_rule(m, rule, variant, ts, value);
    }
}

// Takes a deploy. Its notice may be so late that the machine has taken samples dated after it, the last of
// them at `last`. Those count as they would have if the notice had come in time.
static inline void reset(struct machine *m, const struct rule *rule, const double *last, double ts, bool spares) {
    if (!rule->is_reset_by_deploy || (spares && fired_at(m, ts))) return;
    // Just after the deploy, so that it still counts as having fired at the deploy.
    if (m->dated <= ts) clear_without_proof(m, ts + 1e-6);
    while (m->window && (m->window > rule->earlier || last[1 - m->window] <= ts)) m->window--;
    if (!m->count || m->first_ts > ts) return;
    int after = 0;
    while (after < m->count && after < rule->earlier && last[-after] > ts) after++;
    const bool may_be_whole = after == rule->earlier && after < rule->samples - 1;
    if (may_be_whole && m->leads == FIRING && m->state == CLEAR) m->state = UNKNOWN, m->dated = *last;
    m->count = after;
    if (after) m->first_ts = last[1 - after];
}
