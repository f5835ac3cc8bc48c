// The table of one condition: a row for each variant of each series. native/table_layout.py has the same layouts.
//
// A row keeps its last few samples in order of `ts`, so that a late one can take its place. Its `base` machine
// has taken the samples that left this buffer. Its present state is what `replay` gives: the base, and then
// the buffer. The last few samples alone would not do, since a state lasts through any number that lie
// between the thresholds.
//
// Most rows are kept in the smaller form of calm.h. Whoever writes to a slot's rows calls `expand` first.
//
// Invariants:
// - A reading depends only on the rows and on the time that is asked for. No result depends on a row's number.
// - A row that has fired `OWES` a healthy run. Until its machine is clear, or a successor has shown that run, it
//   is not forgotten, and its series is not clear. Only a retraction, a pod's end or a deploy may let it off.
// - Whatever changes a reading at `table.time` is reported, by the fold or by the next `expire`.

#pragma once

#include "calm.h"
#include "machine.h"
#include "succession.h"
#include "trace.h"

enum { VARIANTS_MAX = 256, SLOTS_PER_BLOCK = 64, RUNS_COUNTED = 4, CALM_WORDS_MAX = 80 };

#define CALM_MARK 0x80000000u  // Marks the number of a calm row in `table.first`.

// For so long a pod that fell silent while firing is remembered, so that a person can be told.
#define LOST_POD_KEPT_S 900.0
// A run with a span is hinted at again when it is this close to whole. See replica/beliefs/foresight.py.
#define LEAD_S 4.0

enum {
    FIRES = 1,  // Its machine does, although the row may read as unknown.
    ENDED = 2,  // By a stale marker.
    DOUBTED = 4,  // An alert that fires after it resolved, which may be a late copy.
    GUESSED = 8,  // A pod whose scrape interval is not known yet.
    AHEAD = 16,  // Its newest sample was dated ahead of log time.
    OWES = 32,  // It fires, or has been unknown ever since it did.
    MOVED = 64,  // Another variant has taken it over, and has yet to file a sample.
    APART = 128,  // It read healthy while one of its family read bad, so it measures something else.
    POOLED = 256,  // An earlier release may have filed several series in it. See evidence/unlabelled.py.
    HEIR = 512,  // One of those has taken it over with a debt, which may be another's. With POOLED: none may.
    BY_HOST = 1024,  // Its instance is listed, and its samples do not name it.
    OUTRUN = 2048,  // It owes, and a successor has had a whole run since it was last heard.
    BEHIND = 4096,  // It has not been clear throughout since its sender began to catch up. See `is_behind`.
    NAMED = 16384,  // Python keeps its labels. See evidence/conditions/labels.py.
    ANSWERED = 32768,  // It is in the query's answer that is being folded. See `end_unanswered`.
};

struct row {
    uint32_t next, slot;  // The rows of a series form a chain. Row 0 is none.
    int64_t variant;
    uint32_t pod;  // A hash of the name of a pod that the inventory does not list, or 0.
    uint32_t anchor;  // See `is_sent_again`.
    uint16_t run;  // How many samples in a row lead away from the state.
    uint8_t state, toward;
    uint16_t flags;
    uint16_t kinship;  // More bits of its family, or 0 if they are not known.
    double heard;  // The newest `ts` that came with a value.
    double born, ended;  // The `ts` of its first sample and of its stale marker. For an alert: its own times.
                         // A POOLED row of plain events has in `ended` the LABELS that alone may take it, or 0.
                         // Any other that owes and has not ENDED has there when a successor was last heard.
    double until;  // The log time until which a pod counts, an alert is doubted, or a row `awaits_labels`. Or a heartbeat's least lag.
    double ahead_from;  // The earliest `ts`, as sent, that was ahead of log time, or 0.
                        // Once `is_put_right` has begun a wait: minus the log time at which it last did.
    double resumed;  // The `ts` of its first sample, or of the first since it last paused.
    int64_t since, began;  // Where the state was taken, or `is_behind` last changed. Where the state's run began.
    struct machine base;
    double value[DEPTH];
    double sent_ts[DEPTH];  // 0 in an empty place.
    int64_t position[DEPTH];
    uint32_t stamp[DEPTH];  // A hash of the `ts` as it was sent, which may have been ahead of log time.
    double ts[];  // `rule.earlier` that have left the buffer, and then its own. An empty place has -infinity.
    // What follows is there only if the table needs it: `bad_beside` or a meter's marks, `trace_of`, `scrapes_of`,
    // `backlog_of`, and last `choice_of`.
};

// A place in a series' order of samples. `position` is 0 if there is none.
struct moment {
    double ts;
    int64_t position;
};

// What a series remembers apart from its rows. Nearly all series have nothing to remember, and share one of zeros.
struct series {
    double heard, sampled;  // Of the rows that have been dropped. The second leaves out alerts.
    int64_t recovered;  // The latest `since` among those.
    double replaced;  // The newest `ts` among the variants whose place another has taken. A meter's: see `is_too_low_to_tell`.
    double overflowed;  // The log time at which a variant last found no room.
    double strangers_from, strangers_to;  // Bad samples that were each the first of a variant, and its last.
    uint16_t strangers, usual_lag;  // The second is 1 more than the seconds that `keep_usual_lag` kept, or 0.
    uint16_t spares[2];
    struct moment resets[2];  // Its last two deploys, the newer last.
    struct stretch parting;  // The newest among the rows that have been dropped, alerts aside.
};

struct table {
    struct rule rule;
    char *rows;
    int64_t trace_at;  // Where a row's trace begins, or 0 if rows have none.
    int64_t scrapes_at;  // Likewise.
    int64_t stride, used, capacity, free;
    int64_t held;  // Rows in use, calm ones too. There is always room to expand them all.
    int64_t further;  // Rows in use that are not the first of their series.
    int64_t is_full;  // The fleet had too many of those at its last survey. See evidence/fleet.py.
    int64_t last_found;
    int64_t names_all;  // Healthy rows are NAMED too.
    int64_t has_had_alerts;  // If not, no row is an alert's.
    int64_t records_used, records_free;
    struct series *records;  // With room for one a slot. Record 0 stays blank. A free one has the next in `recovered`.
    struct frozen *frozen;  // The captures that are still being read. See frozen.c.
    struct pool calm_rows, chunks;  // There is room for a calm row in each slot.
    const struct plan *rest_plan;  // It packs what stands still in a calm row. Null if no row may be calm.
    struct row *copy;  // Room for one row, where `first_row` puts a calm one.

    // By the slot of the series' subject.
    int64_t slots;
    uint32_t *first;
    uint32_t *record_of;
    uint16_t *firing, *owing;  // How many of its rows have FIRES, and how many OWES.
    double *due;  // No reading changes by time alone before this.
    double *blocks_due;  // The earliest of each SLOTS_PER_BLOCK.
    uint8_t *unsettled;  // By block too. See `unsettle`.
    const uint8_t *choices;  // Which of `overrides` a new row gets. Both are null if the condition has none.
    const struct rule *overrides;  // By choice, with `rule` first. They differ only in `fires` and in `clears`.
    double time;  // Of the last `expire`.
    double quiet_since;  // If it reads silence: a row that was last heard no later than this is not healthy.
    int64_t *changed;  // Where `expire` writes the slots that it changed.

    // For a brake: the slots whose `read_health` the fold or `expire` may have changed. Null if none asks.
    uint32_t *stirred;
    uint8_t *is_stirred;
    int64_t stirred_count;

    // For replicas: the slots whose states have changed, or whose runs have grown or broken. Null in a gate.
    uint32_t *hints;
    uint8_t *hinted;
    int64_t hint_count;
    int64_t hint_run;  // A shorter run towards firing is not worth a hint.
    int64_t runs[RUNS_COUNTED];  // Counts of samples, and then of runs that broke after 1, 2 or more.
};

// The `ts` of the sample that made a series fire, or infinity.
double fired_since(const struct table *t, int64_t slot, double time);

// These are in table.c.
int64_t is_calm(const struct table *t, int64_t slot);
int64_t copy_rows(const struct table *t, const int64_t *slots, int64_t count, char *out);

static inline struct row *row_at(const struct table *t, uint32_t number) {
    return number ? (struct row *)(t->rows + number * t->stride) : NULL;
}

// Null unless the slot's only row is calm.
HOT struct calm_row *calm_row_of(const struct table *t, int64_t slot) {
    return t->first[slot] & CALM_MARK ? (struct calm_row *)t->calm_rows.items + (t->first[slot] & ~CALM_MARK) : NULL;
}

struct row *copy_calm_row(const struct table *t, int64_t slot, struct row *row);
void expand_calm_row(struct table *t, int64_t slot);
void drop_calm_row(struct table *t, int64_t slot);
void shrink_row(struct table *t, int64_t slot);

HOT void expand(struct table *t, int64_t slot) {
    if (t->first[slot] & CALM_MARK) expand_calm_row(t, slot);
}

// Gives a slot's full row its calm form, if it can have one. No pointer to it may be used afterwards.
HOT void shrink(struct table *t, int64_t slot) {
    const struct row *row = t->rest_plan && !t->names_all ? row_at(t, t->first[slot]) : NULL;
    if (row && !row->next && !row->run && row->state == CLEAR) shrink_row(t, slot);
}

// A calm row is read from a copy, which lasts until another slot of the table is read.
static inline struct row *first_row(const struct table *t, int64_t slot) {
    return t->first[slot] & CALM_MARK ? copy_calm_row(t, slot, t->copy) : row_at(t, t->first[slot]);
}

#define FOR_ROWS(name, t, slot) for (struct row *name = first_row(t, slot); name; name = row_at(t, name->next))
#define BUFFER_TS(t, row) ((row)->ts + (t)->rule.earlier)

static inline int64_t count_rows(const struct table *t, int64_t slot) {
    if (calm_row_of(t, slot)) return 1;
    int64_t count = 0;
    FOR_ROWS(row, t, slot) count++;
    return count;
}

static inline void prefetch_row(const struct table *t, int64_t slot, int64_t bytes) {
    const char *calm = (const char *)calm_row_of(t, slot);
    if (calm) {
        __builtin_prefetch(calm);
        if (bytes > 64) __builtin_prefetch(calm + 64);
        return;
    }
    const char *row = t->rows + t->first[slot] * t->stride;
    int64_t at = 0;
    for (; bytes > 384 && at <= 384; at += 64) __builtin_prefetch(row + at);
    for (; at < bytes; at += 64) __builtin_prefetch(row + at);
    __builtin_prefetch(row + bytes - 1);
}

static inline const struct series *series_of(const struct table *t, int64_t slot) { return t->records + t->record_of[slot]; }

// Some compilers' `memcmp` goes byte by byte. `size` is a multiple of eight.
static inline bool are_same(const void *record, const void *other, int64_t size) {
    uint64_t differences = 0, words[2];
    for (int64_t at = 0; at < size; at += sizeof *words) {
        memcpy(words, (const char *)record + at, sizeof *words), memcpy(words + 1, (const char *)other + at, sizeof *words);
        differences |= words[0] ^ words[1];
    }
    return !differences;
}

static inline const struct series *record_unless_blank(const struct table *t, int64_t slot) {
    return t->record_of[slot] && !are_same(series_of(t, slot), t->records, sizeof *t->records) ? series_of(t, slot) : NULL;
}

// Tells hearing.c that a series may have gained its first sample, or that its newest may count for less.
static inline void unsettle(struct table *t, int64_t slot) { t->unsettled[slot / SLOTS_PER_BLOCK] = true; }

static inline struct series *series_to_write(struct table *t, int64_t slot) {
    unsettle(t, slot);
    if (!t->record_of[slot]) {
        t->record_of[slot] = t->records_free ? t->records_free : t->records_used++;
        t->records_free = series_of(t, slot)->recovered, t->records[t->record_of[slot]].recovered = 0;
    }
    return t->records + t->record_of[slot];
}

void keep_for_captures(const struct table *t, int64_t slot);

// Whatever writes to a slot calls this first, unless Python has called `announce` for it.
static inline void before_write(const struct table *t, int64_t slot) {
    if (t->frozen) keep_for_captures(t, slot);
}

static inline void stir(struct table *t, int64_t slot) {
    if (t->stirred && !t->is_stirred[slot]) t->is_stirred[slot] = true, t->stirred[t->stirred_count++] = slot;
}

// Of the samples that `base` has taken, or by `trace_alert`. It outlasts a `restart`. Null if nothing reads it.
static inline struct stretch *trace_of(const struct table *t, const struct row *row) {
    return t->trace_at ? (struct stretch *)((char *)row + t->trace_at) : NULL;
}

// Only the rows of hosts and tenants have any. Python keeps all but the target: see evidence/exporters.py.
static inline struct scrapes scrapes_of(const struct table *t, const struct row *row) {
    return t->scrapes_at ? *(const struct scrapes *)((const char *)row + t->scrapes_at) : (struct scrapes){0};
}

static inline void set_target(const struct table *t, struct row *row, int64_t target) {
    if (t->scrapes_at) *(struct scrapes *)((char *)row + t->scrapes_at) = (struct scrapes){.target = target};
}

// Of a row that owes: the `ts` of samples that have come too late to count since it last filed one, or 0.
struct backlog {
    double own_to;
    double others_from, others_to;  // Of new variants of its family, as far as those go on with no silence.
};

// Null if the row has no `scrapes_of` either.
static inline struct backlog *backlog_of(const struct table *t, const struct row *row) {
    return t->scrapes_at ? (struct backlog *)((char *)row + t->scrapes_at + sizeof(struct scrapes)) : NULL;
}

// A row has its own, so that a copy of it can still be read when its subject has left.
static inline int64_t *choice_of(const struct table *t, const struct row *row) { return (int64_t *)((char *)row + t->stride) - 1; }

static inline const struct rule *rule_of(const struct table *t, const struct row *row) {
    return t->overrides ? t->overrides + *choice_of(t, row) : &t->rule;
}

static inline int leads_to(const struct table *t, const struct row *row, double value) { return leads_by(rule_of(t, row), value); }

static const struct moment THE_END = {INFINITY, 0};

static inline bool precedes(struct moment one, struct moment other) {
    return one.ts < other.ts || (one.ts == other.ts && one.position < other.position);
}

// Silence

// A resolved alert says "clear" for as long as it says nothing.
static inline bool is_resolved(const struct row *row) {
    return ORIGIN(row->variant) == ALERT && row->value[DEPTH - 1] == 0 && !row->pod;
}

// Of a resolved alert.
static inline double exporter_away_until(const struct table *t, const struct row *row) {
    const struct scrapes scrapes = scrapes_of(t, row);
    return away_until(&scrapes, row->ended, t->rule.unknown_after_s);
}

// Nor does a row fall silent that stands in for an instance which has yet to report.
static inline double silent_after(const struct table *t, const struct row *row) {
    return row->heard == -INFINITY || is_resolved(row) ? INFINITY : row->heard + t->rule.unknown_after_s;
}

static inline double counts_until(const struct table *t, const struct row *row) {
    return ORIGIN(row->variant) == ALERT ? silent_after(t, row) : smaller(row->until, silent_after(t, row));
}

// A row reads as unknown up to this time, since newer samples are on their way. An edit changes its state with no sample.
static inline double behind_until(const struct row *row) {
    return row->flags & BEHIND || row->state != CLEAR ? end_of_wait(&row->base.lag) : -INFINITY;
}

static inline bool is_behind(const struct row *row, double time) { return time <= behind_until(row); }

static inline bool stood_beside_a_debtor(const struct table *t, const struct row *row);

// A silent row is forgotten, unless it owes or must be told from one that does. One in a run first waits for
// as long as a sample may lag.
static inline double dropped_after(const struct table *t, const struct row *row) {
    if (row->flags & OWES) return silent_after(t, row) + (row->pod ? LOST_POD_KEPT_S : INFINITY);
    if (stood_beside_a_debtor(t, row)) return INFINITY;
    return silent_after(t, row) + (row->run ? t->rule.unknown_after_s : 0);
}

static inline double overflows_until(const struct table *t, int64_t slot) {
    return series_of(t, slot)->overflowed ? series_of(t, slot)->overflowed + t->rule.unknown_after_s : -INFINITY;
}

// The first time, not before `time`, after which the series reads otherwise with no further event.
static inline double next_change(const struct table *t, int64_t slot, double time) {
    double soonest = overflows_until(t, slot) >= time ? overflows_until(t, slot) : INFINITY;
    FOR_ROWS(row, t, slot) {
        const double ends[] = {silent_after(t, row), row->pod ? counts_until(t, row) : INFINITY, behind_until(row)};
        for (int end = 0; end < 3; end++)
            if (ends[end] >= time) soonest = smaller(soonest, ends[end]);
    }
    return soonest;
}

// Makes sure that `expire` looks at the series in time. Looking too early does no harm.
static inline void set_due(struct table *t, int64_t slot) {
    double due = next_change(t, slot, t->time);
    FOR_ROWS(row, t, slot) due = smaller(due, dropped_after(t, row));
    t->due[slot] = due;
    t->blocks_due[slot / SLOTS_PER_BLOCK] = smaller(t->blocks_due[slot / SLOTS_PER_BLOCK], due);
}

// The same for one row, which is enough if no reading has changed.
static inline void add_due(struct table *t, const struct row *row) {
    const double due = row->pod ? counts_until(t, row) : silent_after(t, row);
    t->due[row->slot] = smaller(t->due[row->slot], due);
    t->blocks_due[row->slot / SLOTS_PER_BLOCK] = smaller(t->blocks_due[row->slot / SLOTS_PER_BLOCK], due);
}

// The machine

// Takes the deploys that are owed and come before a moment. The machine's last sample is at `last`.
static inline void take_resets(
    struct machine *m, const struct table *t, const struct row *row, const double *last, struct moment before
) {
    const struct series *series = series_of(t, row->slot);
    for (; m->resets_owed && precedes(series->resets[2 - m->resets_owed], before); m->resets_owed--) {
        const int which = 2 - m->resets_owed;
        const double ts = series->resets[which].ts;
        // A pod that came after the deploy is not an old one, though it may fire in the place of one.
        const bool was_there = row->born <= ts || ORIGIN(row->variant) == ALERT;
        reset(m, &t->rule, last, ts, was_there && (row->pod || series->spares[which]));
    }
}

HOT void take_place(struct machine *m, const struct table *t, const struct row *row, int place) {
    const double *ts = BUFFER_TS(t, row) + place;
    if (*ts == -INFINITY) return;
    if (m->resets_owed) take_resets(m, t, row, ts - 1, (struct moment){*ts, row->position[place]});
    step(m, rule_of(t, row), row->variant, ts, row->value[place], row->position[place]);
}

// The machine as it stands after the samples and deploys before a moment.
static inline struct machine replay(const struct table *t, const struct row *row, struct moment before) {
    struct machine m = row->base;
    const double *ts = BUFFER_TS(t, row);
    int place = 0;
    for (; place < DEPTH && precedes((struct moment){ts[place], row->position[place]}, before); place++)
        take_place(&m, t, row, place);
    if (m.resets_owed) take_resets(&m, t, row, ts + place - 1, before);
    return m;
}

// The longest of three gaps that end at `ts` or before.
HOT double longest_gap(const double *ts) {
    double longest_s = 0;
    for (int back = 0; back < 3 && ts[-back - 1] > -INFINITY; back++) longest_s = larger(longest_s, gap_before(ts - back));
    return longest_s;
}

// Has a machine take a place of the buffer, and a trace record how that left it.
HOT void trace_place(
    struct machine *m, struct stretch *trace, const struct table *t, const struct row *row, int place
) {
    take_place(m, t, row, place);
    const double *ts = BUFFER_TS(t, row) + place;
    if (!trace || *ts == -INFINITY || isnan(row->value[place]) || ORIGIN(row->variant) == ALERT) return;
    const struct stretch sample = stretch_of(m, *ts, row->position[place]);
    const double usual_s = longest_gap(ts - 1);
    extend(trace, &sample, usual_s ? usual_s : USUAL_SCRAPE_S);
}

// A row's trace with its buffer taken too.
static inline void whole_trace(const struct table *t, const struct row *row, struct stretch out[STRETCHES]) {
    struct machine m = row->base;
    if (t->trace_at) memcpy(out, trace_of(t, row), STRETCHES * sizeof *out);
    else memset(out, 0, STRETCHES * sizeof *out);
    for (int place = 0; place < DEPTH; place++) trace_place(&m, out, t, row, place);
}

// When a row that owes fired. One that no longer knows that gives the date from which it has been unknown.
static inline double owes_since(const struct row *row, const struct machine *now) {
    return is_uncleared(now) ? now->fired_ts : row->born;
}

// Whether a row and a variant may be one exporter at two addresses.
static inline bool are_kin(const struct table *t, const struct row *row, int64_t variant, uint16_t kinship) {
    const bool agrees = row->kinship == kinship || !row->kinship || !kinship;
    return t->rule.exporters_move && FAMILY(variant) && FAMILY(row->variant) == FAMILY(variant) && agrees;
}

// Whether a row is of a second exporter, which was there already when one of its family fired. If it were
// forgotten in a silence, it would come back looking like the successor of that one.
static inline bool stood_beside_a_debtor(const struct table *t, const struct row *row) {
    if (!t->owing[row->slot] || row->flags & OWES || row->pod) return false;
    FOR_ROWS(debtor, t, row->slot) {
        if (!(debtor->flags & OWES) || debtor->pod || !are_kin(t, row, debtor->variant, debtor->kinship)) continue;
        if (LABELS(row->variant) == LABELS(debtor->variant) || row->heard < debtor->born) continue;
        const struct machine now = replay(t, debtor, THE_END);
        if (row->flags & APART || row->born <= owes_since(debtor, &now)) return true;
    }
    return false;
}

// Whether one of a row's family that began at `ts` took up where it stopped. One that merely fell silent may be
// out of sight, and what begins after the silence limit may as well be another exporter. A successor
// may restart too, so the limit counts from its last sample.
static inline bool is_carried_on(const struct table *t, const struct row *row, double ts) {
    if (row->flags & (ENDED | OUTRUN) || ts <= silent_after(t, row)) return true;
    const struct backlog *late = backlog_of(t, row);
    const bool took_turns = late && (late->others_from ? smaller(late->others_from, ts) : ts) > larger(row->heard, late->own_to);
    if (took_turns && ts <= larger(late->own_to, late->others_to) + t->rule.unknown_after_s) return true;
    return ORIGIN(row->variant) != ALERT && ts <= row->ended + t->rule.unknown_after_s;
}

// What is known of a row that has stopped, and of a variant that `began` since.
static inline struct handover handover_of(
    const struct table *t, const struct row *row, int64_t variant, uint16_t kinship, int64_t target, double began, double time
) {
    return (struct handover){
        .old = scrapes_of(t, row), .new_target = target, .began = began, .time = time, .silence_s = t->rule.unknown_after_s,
        .are_kin = are_kin(t, row, variant, kinship), .holds = row->flags & OWES, .moves = t->rule.debts_move,
        .is_carried_on = is_carried_on(t, row, began),
    };
}

// Whether `other` is `row` at a new address. One that was healthy all the while measures something else.
static inline int succession_of(const struct table *t, const struct row *row, const struct row *other, double time) {
    if (!are_kin(t, row, other->variant, other->kinship)) return OTHER;  // Most pairs are spared the rest.
    struct handover h = handover_of(t, row, other->variant, other->kinship, scrapes_of(t, other).target, other->born, time);
    const struct machine now = replay(t, row, THE_END);
    h.were_side_by_side = other->flags & APART || other->born <= owes_since(row, &now);
    return succession(&h);
}

// Whether `other` sees what `row` saw, and has been heard since: it is the other server of an HA pair, or the
// same exporter at a new address.
static inline bool succeeds(const struct table *t, const struct row *other, const struct row *row, double time) {
    if (other->heard <= row->heard || other->pod != row->pod || !LABELS(row->variant)) return false;
    return LABELS(other->variant) == LABELS(row->variant) || succession_of(t, row, other, time) == SAME;
}

// An alert counts from its arrival, but it says itself when it began.
static inline bool fired_before(const struct row *row, const struct machine *then, double ts) {
    return fired_at(then, ts) || (ORIGIN(row->variant) == ALERT && row->flags & FIRES && row->born < ts);
}

static inline void hint(struct table *t, uint32_t slot) {
    if (t->hints && !t->hinted[slot]) t->hinted[slot] = true, t->hints[t->hint_count++] = slot;
}

static inline bool is_near(const struct table *t, const struct row *row) {
    return row->run && (row->toward == CLEAR || row->run >= t->hint_run);
}

HOT void set_run(struct table *t, struct row *row, int toward, int run) {
    if (run == row->run && toward == row->toward) return;
    if (row->toward == FIRING && toward != FIRING && !(row->flags & FIRES))
        for (int length = 1; length <= row->run && length < RUNS_COUNTED; length++) t->runs[length]++;
    const bool was_near = is_near(t, row);
    row->toward = toward, row->run = run;
    if (was_near || is_near(t, row)) hint(t, row->slot);
}

// Brings `bad_beside` up to date with the buffer. A break that the fold put before a sample has its position.
static inline void mark_bad(const struct table *t, struct row *row) {
    int64_t *bad = bad_beside(&t->rule, BUFFER_TS(t, row));
    for (int place = 0; place < DEPTH; place++) {
        const bool is_break = place < DEPTH - 1 && row->position[place] == row->position[place + 1] && isnan(row->value[place]);
        bad[place] = leads_to(t, row, row->value[place]) == FIRING ? row->position[place] : is_break ? AFRESH : 0;
    }
}

// How many more samples a run needs, if they go on coming as its last two did. It may have enough, and not
// yet span enough time.
static inline int64_t samples_left(const struct table *t, const struct row *row, const struct machine *now, int toward, int count) {
    const double gap_s = gap_before(BUFFER_TS(t, row) + DEPTH - 1);
    const double left_s = now->first_ts + span_toward(rule_of(t, row), toward) - BUFFER_TS(t, row)[DEPTH - 1];
    const double by_time = left_s > ROUNDING_S ? 1 + (int64_t)((left_s - ROUNDING_S) / larger(gap_s, 0.001)) : 1;
    return larger(samples_toward(rule_of(t, row), toward) - count, by_time);
}

static inline void settle_run(struct table *t, struct row *row, const struct machine *now) {
    const double *newest = BUFFER_TS(t, row) + DEPTH - 1;
    int toward = now->leads, count = now->count;
    if (t->rule.out_of && now->state != FIRING && (toward != CLEAR || now->state == CLEAR))
        toward = FIRING, count = tally_bad(now, &t->rule, row->variant, newest).count;
    if (toward == NEITHER || toward == now->state || !count) return set_run(t, row, NEITHER, 0);
    int64_t most = samples_toward(rule_of(t, row), toward) - 1;
    if (span_toward(rule_of(t, row), toward) > 0) {  // Each change of `run` is a hint, so it rests in the long middle.
        const int64_t left = samples_left(t, row, now, toward, count);
        most = left == 1 || left * gap_before(newest) <= LEAD_S ? UINT16_MAX : RUNS_COUNTED;
    }
    set_run(t, row, most ? toward : NEITHER, count < most ? count : most);
}

// Works out a row's state and run, when the log is at `position`. True if the state changed.
static inline bool settle(struct table *t, struct row *row, int64_t position) {
    if (t->rule.meter) return false;
    if (t->rule.out_of) mark_bad(t, row);
    const struct machine now = replay(t, row, THE_END);
    const bool is_unjudged = ORIGIN(row->variant) == ALERT && isnan(row->value[DEPTH - 1]);
    const int state = row->flags & (ENDED | DOUBTED) || is_unjudged ? UNKNOWN : now.state;
    const int fires = (now.state == FIRING) - !!(row->flags & FIRES);
    if (fires) row->flags ^= FIRES, t->firing[row->slot] += fires;
    const bool is_unproven = now.state == CLEAR ? now.lag.is_gaining || (t->rule.debts_outlast_resets && now.dated == -INFINITY) : now.state == UNKNOWN;
    const int owes = is_unproven ? 0 : (now.state == FIRING) - !!(row->flags & OWES);
    if (owes) row->flags ^= OWES, t->owing[row->slot] += owes;
    if (!(row->flags & OWES)) row->flags &= ~(t->names_all ? HEIR : HEIR | NAMED);
    if (owes > 0) row->flags &= ~POOLED;  // A debt from after the upgrade is its own variant's.
    settle_run(t, row, &now);
    if (state == row->state) return fires || owes;
    // A late sample or a retraction may bring back a state whose run is older than the state before.
    row->began = state == now.state && now.proof_first && now.proof_last > row->since ? now.proof_first : position;
    row->state = state, row->since = position;
    hint(t, row->slot);
    return true;
}

// Rows

static inline void empty_buffer(const struct table *t, struct row *row) {
    for (int place = 0; place < DEPTH; place++) row->value[place] = NAN, row->sent_ts[place] = row->position[place] = row->stamp[place] = 0;
    for (int place = 0; place < t->rule.earlier + DEPTH; place++) row->ts[place] = -INFINITY;
}

// An outage may outlast a row, and its backlog must still be told from a sender that was always late.
static inline void keep_usual_lag(struct table *t, const struct row *row) {
    const struct lag *lag = &row->base.lag;
    const bool is_known = BUFFER_TS(t, row)[DEPTH - 1] > 0 && ORIGIN(row->variant) != ALERT && (!lag->is_gaining || has_lost_its_pace(lag));
    if (is_known) series_to_write(t, row->slot)->usual_lag = smaller(lag->least_s + 1, UINT16_MAX);
}

// Empties a row, which keeps its variant and what it owes. Its first sample will be dated `ts`.
static inline void restart(struct table *t, struct row *row, int state, double ts) {
    keep_usual_lag(t, row);
    const struct series *series = series_of(t, row->slot);
    if (row->heard)  // It is not new.
        for (int place = 0; place < DEPTH; place++) trace_place(&row->base, trace_of(t, row), t, row, place);
    if (row->flags & FIRES) t->firing[row->slot]--;  // A new row must not wait for this memory.
    if (row->flags & FIRES || state == FIRING) hint(t, row->slot);
    const struct machine was = row->base;
    row->base = new_machine(state, ts);
    if (row->flags & OWES) row->base.proof_first = was.proof_first, row->base.proof_last = was.proof_last;
    row->base.resets_owed = !!series->resets[0].position + !!series->resets[1].position;
    row->flags = GUESSED | (row->flags & (OWES | POOLED | HEIR)), row->state = state, row->toward = NEITHER, row->run = row->anchor = 0;
    row->heard = row->born = row->resumed = ts;
    row->ended = row->until = row->ahead_from = row->since = row->began = 0;
    empty_buffer(t, row);
}

static inline bool has_room(const struct table *t) { return t->held + 1 < t->capacity; }

static inline uint32_t take_row_number(struct table *t) {
    const uint32_t number = t->free ? t->free : t->used++;
    if (t->free) t->free = row_at(t, number)->next;
    t->held++;
    return number;
}

static inline void free_row(struct table *t, uint32_t number) {
    struct row *row = memset(row_at(t, number), 0, t->stride);
    row->next = t->free, t->free = number, t->held--, t->last_found = 0;
}

// At the end of the series' chain. The caller has checked `has_room`, and calls `restart`.
static inline struct row *add_row(struct table *t, int64_t slot) {
    const uint32_t number = take_row_number(t);
    struct row *added = row_at(t, number);
    t->further += t->first[slot] != 0, unsettle(t, slot);
    uint32_t *link = &t->first[slot];
    while (*link) link = &row_at(t, *link)->next;
    memset(added, 0, t->stride);
    *link = number, added->slot = slot;
    if (t->overrides) *choice_of(t, added) = t->choices[slot];
    return added;
}

// Drops the row that a link of a chain points at. The series remembers when it was heard.
static inline void drop_row(struct table *t, uint32_t *link) {
    const uint32_t number = *link;
    struct row *row = row_at(t, number);
    const uint32_t slot = row->slot;
    struct series *series = series_to_write(t, slot);
    series->heard = larger(series->heard, row->heard), keep_usual_lag(t, row);
    if (ORIGIN(row->variant) != ALERT) series->sampled = larger(series->sampled, row->heard);
    struct stretch trace[STRETCHES];
    whole_trace(t, row, trace);
    if (ORIGIN(row->variant) != ALERT && trace->last > series->parting.last) series->parting = *trace;
    if (row->since > series->recovered) series->recovered = row->since;
    t->firing[slot] -= row->flags & FIRES, t->owing[slot] -= !!(row->flags & OWES);
    if (row->flags & FIRES || is_near(t, row)) hint(t, slot);
    *link = row->next;
    t->further -= t->first[slot] != 0;
    free_row(t, number);
}

// True if there were any.
static inline bool drop_silent_rows(struct table *t, int64_t slot, double time) {
    bool any = false;
    for (uint32_t *link = &t->first[slot]; *link;) {
        struct row *row = row_at(t, *link);
        if (dropped_after(t, row) < time) drop_row(t, link), any = true;
        else link = &row->next;
    }
    return any;
}
