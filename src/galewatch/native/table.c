// Reading a condition's table, and changing it other than by samples. Python checks every slot's bounds.

#include <stddef.h>

#include "msgpack.h"
#include "table.h"

const int64_t layout_sizes[] = {sizeof(struct row), sizeof(struct series), sizeof(struct table), VARIANTS_MAX, CALM_WORDS_MAX};

// What some rows of a series say together. They fire when any does, and are clear only when all are.
struct reading {
    int64_t state, since, began;
    int64_t toward, run, run_began;
    double interval_s;
    int64_t pod, counts, lost;
    double fired_ts, dated, heard, born;
    int64_t proof_first, proof_last;
    double resolved_ts, alerted_ts;
    int64_t may_resume, left;
};

enum { ALL_THAT_COUNT = -1 };

struct question {
    int64_t slot;
    double time;
    bool has_pods;  // Whether any named pod counts.
    const struct row *only;  // If it is about one variant.
};

static bool is_counted_pod(const struct table *t, const struct row *row, const struct question *q) {
    return row->pod && counts_until(t, row) >= q->time;
}

static void take_state(struct reading *out, const struct row *row, const struct machine *m) {
    out->since = row->since, out->began = row->began, out->proof_first = m->proof_first, out->proof_last = m->proof_last;
}

static void take_run(struct reading *out, const struct table *t, const struct row *row, const struct machine *m) {
    const double gap_s = gap_before(BUFFER_TS(t, row) + DEPTH - 1);
    out->toward = row->toward, out->run = row->run, out->run_began = m->first_position;
    if (t->rule.out_of && row->toward == FIRING)
        out->run_began = tally_bad(m, &t->rule, row->variant, BUFFER_TS(t, row) + DEPTH - 1).first_position;
    out->interval_s = gap_s < INFINITY ? gap_s : 0;
    const bool is_timed = span_toward(rule_of(t, row), row->toward) > 0;
    out->left = samples_left(t, row, m, row->toward, is_timed ? m->count : row->run);
    // A first sample shows no interval. All that is known is that the whole span is still to come.
    if (is_timed && !out->interval_s) out->left = 2, out->interval_s = span_toward(rule_of(t, row), row->toward) / 2;
}

// Whether a row has yet to make its first run in the place of one of its family that ended while it owed one.
static bool is_taking_over(const struct table *t, const struct row *row) {
    if (row->state != UNKNOWN || !t->owing[row->slot]) return false;
    FOR_ROWS(old, t, row->slot)
        if (old->flags & OWES && old->flags & ENDED && old->pod == row->pod && are_kin(t, old, row->variant, row->kinship)) return true;
    return false;
}

static struct reading combine(const struct table *t, const struct question *q, int64_t pod) {
    const struct series *series = series_of(t, q->slot);
    struct reading out = {
        .since = series->recovered, .began = series->recovered, .toward = NEITHER, .pod = pod > 0 ? pod : 0,
        .counts = pod <= 0 && !(pod == 0 && q->has_pods), .fired_ts = INFINITY, .born = -INFINITY,
        .heard = pod <= 0 && series->heard ? series->heard : -INFINITY, .resolved_ts = -INFINITY,
        .alerted_ts = -INFINITY,
    };
    struct reading rising = {.left = INT64_MAX}, falling = {.left = 0};
    double firing_dated = -INFINITY, clear_dated = -INFINITY;
    int64_t cleared_at = series->recovered;
    int live = 0, firing = 0, unclear = 0, clearing = 0, paused = 0, doubted = 0, taking_over = 0, lost_for_good = 0;
    FOR_ROWS(row, t, q->slot) {
        if (q->only && row != q->only) continue;
        const bool is_counted = is_counted_pod(t, row, q), is_silent = silent_after(t, row) < q->time;
        if (pod <= 0 || row->pod == pod) paused += !is_silent && (row->flags & ENDED || (row->pod && !is_counted));
        if (pod != ALL_THAT_COUNT && row->pod != pod) continue;
        out.heard = larger(out.heard, row->heard), out.counts |= is_counted;
        if (pod == ALL_THAT_COUNT && (row->pod ? !is_counted : q->has_pods)) continue;
        out.born = out.born > -INFINITY ? smaller(out.born, row->born) : row->born;

        const struct machine m = replay(t, row, THE_END);
        const bool fires = row->flags & FIRES, owes = row->flags & OWES;
        // Bad samples take healthy pods' rows, so the pods that have rows are no fair share of a full series.
        const bool is_skewed = row->pod && overflows_until(t, q->slot) >= q->time;
        const int state = is_skewed || is_behind(row, q->time) ? UNKNOWN : row->state;
        const bool is_live = !is_silent && !(row->flags & ENDED);
        if (fires || (owes && !is_live))
            out.fired_ts = smaller(out.fired_ts, ORIGIN(row->variant) == ALERT ? row->born : owes_since(row, &m));
        if (is_live && state == FIRING) {
            if (!firing++ || row->since < out.since) take_state(&out, row, &m);
            out.alerted_ts = larger(out.alerted_ts, ORIGIN(row->variant) == ALERT ? row->born : INFINITY);
            firing_dated = larger(firing_dated, m.dated);
        } else if (!firing && row->since > out.since) {
            take_state(&out, row, &m);
        }
        out.lost |= owes && !is_live, lost_for_good += owes && is_silent;
        if (!is_live) continue;
        live++, unclear += state != CLEAR, doubted += row->flags & DOUBTED || is_behind(row, q->time), clearing += row->toward == CLEAR;
        taking_over += is_taking_over(t, row);
        if (is_resolved(row)) out.resolved_ts = larger(out.resolved_ts, larger(row->heard, exporter_away_until(t, row)));
        // A recovery is dated by the last row to clear. Another may rest between the thresholds for ever.
        // Its run says when that was. `since` also moves when a scrape fails.
        if (m.proof_last > cleared_at) cleared_at = m.proof_last, clear_dated = -INFINITY;
        if (m.proof_last == cleared_at || cleared_at == series->recovered)
            clear_dated = larger(clear_dated, is_resolved(row) ? INFINITY : m.dated);
        if (row->toward == NEITHER) continue;
        struct reading own = {0};
        take_run(&own, t, row, &m);
        if (own.toward == FIRING && own.left < rising.left) rising = own;
        if (own.toward == CLEAR && own.left > falling.left) falling = own;
    }
    const bool is_new = !t->first[q->slot] && !series->heard;
    const bool fits = pod > 0 || overflows_until(t, q->slot) < q->time;
    const bool is_clear = live && !unclear && !out.lost && fits;
    out.state = firing ? FIRING : is_clear || is_new ? CLEAR : UNKNOWN;
    out.may_resume = out.state == UNKNOWN && (paused || doubted) && unclear == doubted + taking_over && !lost_for_good && fits;
    out.dated = firing ? firing_dated : is_clear ? clear_dated : -INFINITY;
    // The run that would change the state: the first to fire, or the last to clear.
    const struct reading *run = !firing && rising.run ? &rising : unclear && clearing == unclear ? &falling : NULL;
    if (run) out.toward = run->toward, out.run = run->run, out.run_began = run->run_began, out.interval_s = run->interval_s;
    if (run) out.left = run->left;
    return out;
}

static struct question ask(const struct table *t, int64_t slot, double time) {
    struct question q = {slot, time, false, NULL};
    FOR_ROWS(row, t, slot) q.has_pods |= is_counted_pod(t, row, &q);
    return q;
}

// As a `Reading` of evidence/conditions/conditions.py. Whatever writes records returns their size in bytes.
static void put_reading(struct writer *w, struct reading r) {
    static const char *const states[] = {[CLEAR] = "clear", [FIRING] = "firing", [UNKNOWN] = "unknown"};
    put_array(w, 19);
    put_word(w, states[r.state]), put_int(w, r.since), put_int(w, r.began);
    if (r.toward == NEITHER) put_none(w);
    else put_word(w, states[r.toward]);
    put_int(w, r.run), put_int(w, r.run_began), put_float(w, r.interval_s);
    put_int(w, r.pod), put_bool(w, r.counts), put_bool(w, r.lost);
    put_float(w, r.fired_ts), put_float(w, r.dated), put_float(w, r.heard), put_float(w, r.born);
    put_array(w, 2), put_int(w, r.proof_first), put_int(w, r.proof_last);
    put_float(w, r.resolved_ts), put_float(w, r.alerted_ts), put_bool(w, r.may_resume), put_int(w, r.left);
}

int64_t read_series(const struct table *t, uint8_t *out, int64_t room, int64_t slot, double time) {
    const struct question q = ask(t, slot, time);
    struct writer w = {out, room, 0};
    put_reading(&w, combine(t, &q, ALL_THAT_COUNT));
    return w.size;
}

double fired_since(const struct table *t, int64_t slot, double time) {
    const struct question q = ask(t, slot, time);
    return combine(t, &q, ALL_THAT_COUNT).fired_ts;
}

// For each series, a reading for each pod: at most VARIANTS_MAX + 1.
int64_t read_pods(const struct table *t, uint8_t *out, int64_t room, const int64_t *slots, int64_t count, double time) {
    struct writer w = {out, room, 0};
    put_array(&w, count);
    for (int64_t at = 0; at < count; at++) {
        const struct question q = ask(t, slots[at], time);
        uint32_t pods[VARIANTS_MAX + 1];
        int64_t found = 0;
        if (!q.has_pods) pods[found++] = 0;
        FOR_ROWS(row, t, q.slot) {
            int64_t known = 0;
            while (known < found && pods[known] != row->pod) known++;
            if (known == found && found <= VARIANTS_MAX) pods[found++] = row->pod;
        }
        put_array(&w, found);
        for (int64_t one = 0; one < found; one++) put_reading(&w, combine(t, &q, pods[one]));
    }
    return w.size;
}

// A reading for each row, as if it were the series' only one.
int64_t read_variants(const struct table *t, uint8_t *out, int64_t room, int64_t slot, double time) {
    struct writer w = {out, room, 0};
    put_array(&w, count_rows(t, slot));
    FOR_ROWS(row, t, slot) put_reading(&w, combine(t, &(struct question){slot, time, false, row}, row->pod));
    return w.size;
}

// For each series: whether a row that owes has fallen silent, and no other has taken its place. So has an alert
// that resolved in an outage of its exporter, which has lasted as long.
int64_t read_lost(const struct table *t, const int64_t *slots, int64_t count, double time, int64_t *out) {
    for (int64_t at = 0; at < count; at++) {
        out[at] = false;
        FOR_ROWS(row, t, slots[at]) {
            if (is_resolved(row)) out[at] |= row->heard + t->rule.unknown_after_s < time && time <= exporter_away_until(t, row);
            if (!(row->flags & OWES) || silent_after(t, row) >= time) continue;
            bool is_replaced = false;
            FOR_ROWS(other, t, slots[at]) is_replaced |= silent_after(t, other) >= time && succeeds(t, other, row, time);
            out[at] |= !is_replaced;
        }
    }
    return count;
}

// For each series: 0 if it has never reported, 1 if it is healthy, and otherwise 2. It is healthy if it is clear,
// no variant's newest sample is bad or a heartbeat that came too late, and all were heard after `quiet_since`.
int64_t read_health(const struct table *t, const int64_t *slots, int64_t count, double time, int64_t *out) {
    for (int64_t at = 0; at < count; at++) {
        const struct question q = ask(t, slots[at], time);
        const struct reading now = combine(t, &q, ALL_THAT_COUNT);
        out[at] = now.state != CLEAR ? 2 : now.heard > -INFINITY;
        FOR_ROWS(row, t, slots[at]) {
            if (silent_after(t, row) < time || row->flags & ENDED) continue;
            const double newest = row->value[DEPTH - 1];
            if (row->heard <= t->quiet_since || (t->rule.silent_for_s ? newest > 0 : leads_to(t, row, newest) == FIRING)) out[at] = 2;
        }
    }
    return count;
}

// For each series: how many of its rows are in a state, or in a run towards it of at least `run_min`.
int64_t read_near(const struct table *t, const int64_t *slots, int64_t count, int64_t state, int64_t run_min, int64_t *out) {
    for (int64_t at = 0; at < count; at++) {
        out[at] = 0;
        if (calm_row_of(t, slots[at])) out[at] = state == CLEAR;
        else FOR_ROWS(row, t, slots[at]) out[at] += row->state == state || (row->toward == state && row->run >= run_min);
    }
    return count;
}

// Whether a series has no row that fires, owes, is turning or is an alert's, and has never lacked room for one.
int64_t is_calm(const struct table *t, int64_t slot) {
    if (!calm_row_of(t, slot)) FOR_ROWS(row, t, slot)
        if (row->flags & (FIRES | OWES) || row->run || ORIGIN(row->variant) == ALERT) return false;
    return !series_of(t, slot)->overflowed;
}

int64_t read_dates(const struct table *t, const int64_t *slots, int64_t count, const int64_t *pods, double time, double *out) {
    for (int64_t at = 0; at < count; at++) out[at] = combine(t, &(struct question){slots[at], time, false, NULL}, pods[at]).dated;
    return count;
}

void read_next_change(const struct table *t, int64_t slot, double time, double *out) { *out = next_change(t, slot, time); }

// Copies the rows of some series, one chain after another. With a null `out` it only counts them.
int64_t copy_rows(const struct table *t, const int64_t *slots, int64_t count, char *out) {
    int64_t copied = 0;
    for (int64_t at = 0; at < count; at++) {
        if (!out) copied += count_rows(t, slots[at]);
        else FOR_ROWS(row, t, slots[at]) memset(memcpy(out + copied++ * t->stride, row, t->stride), 0, sizeof row->next);
    }
    return copied;
}

// The present machine of each of some rows that `copy_rows` gave.
int64_t read_machines(const struct table *t, const char *rows, int64_t count, struct machine *out) {
    for (int64_t at = 0; at < count; at++) out[at] = replay(t, (const struct row *)(rows + at * t->stride), THE_END);
    return count;
}

// Changes. Each writes the slots whose readings may have changed to `out`, and returns how many.

// Works out afresh when some slots are due, if that is before `soon`, but not yet. So a block of healthy series is
// visited once in a while, and not for each of them.
static void put_off_dues(struct table *t, int64_t start, int64_t end, double was, double soon) {
    for (int64_t slot = start; slot < end; slot++)
        if (t->due[slot] < soon) prefetch_row(t, slot, offsetof(struct row, born));
    for (int64_t slot = start; slot < end; slot++) {
        if (t->due[slot] >= soon) continue;
        const struct calm_row *calm = series_of(t, slot)->overflowed ? NULL : calm_row_of(t, slot);
        if (calm) t->due[slot] = calm->heard + t->rule.unknown_after_s;
        else if (t->due[slot] >= t->time && !t->owing[slot] && next_change(t, slot, was) >= t->time) set_due(t, slot);
    }
}

// Moves the table's time on, when the log is at `position`.
static int64_t expire(struct table *t, double time, int64_t position, int64_t *out) {
    const double was = t->time;
    int64_t changed = 0;
    t->time = time;
    if (t->used == 1 && t->records_used == 1) return 0;
    for (int64_t start = 0; start < t->slots; start += SLOTS_PER_BLOCK) {
        double *block_due = &t->blocks_due[start / SLOTS_PER_BLOCK];
        if (*block_due >= time) continue;
        const int64_t end = start + SLOTS_PER_BLOCK < t->slots ? start + SLOTS_PER_BLOCK : t->slots;
        put_off_dues(t, start, end, was, time + t->rule.unknown_after_s / 2);
        *block_due = INFINITY;
        for (int64_t slot = start; slot < end; slot++) {
            if (t->due[slot] < time) {
                const bool has_lapsed = next_change(t, slot, was) < time;
                before_write(t, slot), expand(t, slot);
                FOR_ROWS(row, t, slot)
                    if (is_behind(row, was) && !is_behind(row, time)) row->since = position;
                if (drop_silent_rows(t, slot, time) || has_lapsed) out[changed++] = slot, stir(t, slot), unsettle(t, slot);
                set_due(t, slot);
            }
            *block_due = smaller(*block_due, t->due[slot]);
        }
    }
    return changed;
}

// The same for some tables, among which there may be nulls. `counts` gets how many each has `changed`.
int64_t expire_tables(struct table *const *tables, int64_t count, double time, int64_t position, int64_t *counts) {
    int64_t total = 0;
    for (int64_t at = 0; at < count; at++)
        if (tables[at]) total += *counts++ = expire(tables[at], time, position, tables[at]->changed);
    return total;
}

// True if a state changed, or the run that a firing one rests on may have.
static bool settle_series(struct table *t, int64_t slot, int64_t position) {
    bool has_changed = false;
    expand(t, slot), unsettle(t, slot);
    FOR_ROWS(row, t, slot) has_changed |= settle(t, row, position);
    set_due(t, slot);
    return has_changed || t->firing[slot];
}

// After Python has changed some series' values or base machines.
int64_t refresh(struct table *t, const int64_t *slots, int64_t count, int64_t position, int64_t *out) {
    int64_t changed = 0;
    for (int64_t at = 0; at < count; at++)
        if (settle_series(t, slots[at], position)) out[changed++] = slots[at];
    return changed;
}

// At the end of a query's answer, ends every row that it lacked, as a stale marker would. A row that has a sample
// from `ts` on is spared too: up to 0.8.0, that alone showed it to be in the answer. The `slots` rise.
int64_t end_unanswered(
    struct table *t, const int64_t *slots, int64_t count, double ts, double time, int64_t position, int64_t *out) {
    int64_t changed = 0;
    for (int64_t at = 0; at < count && slots[at] < t->slots && !t->rule.silent_for_s; at++) {
        const int64_t slot = slots[at];
        bool has_changed = false;
        expand(t, slot);
        FOR_ROWS(row, t, slot) {
            const bool is_answered = row->flags & ANSWERED || row->sent_ts[DEPTH - 1] >= ts;
            row->flags &= ~ANSWERED;
            if (is_answered || row->flags & ENDED || row->heard == -INFINITY || silent_after(t, row) < time) continue;
            row->flags |= ENDED, row->ended = smaller(ts, time), has_changed = true;
            settle(t, row, position);
        }
        if (has_changed) out[changed++] = slot, unsettle(t, slot);
    }
    return changed;
}

// A series has room for two deploys. If samples from before the older are still in the buffer, the base cannot take
// it yet: it would break their run, and the trace would never show that they fired. The two newer ones do its work.
static void part_with_oldest_reset(const struct table *t, struct row *row) {
    const struct moment oldest = series_of(t, row->slot)->resets[0];
    const double *ts = BUFFER_TS(t, row);
    int place = 0;
    while (place < DEPTH && ts[place] == -INFINITY) place++;
    if (place < DEPTH && precedes((struct moment){ts[place], row->position[place]}, oldest)) row->base.resets_owed--;
    else take_resets(&row->base, t, row, ts - 1, (struct moment){oldest.ts, oldest.position + 1});
}

// Gives series a deploy, unless they have it or two newer ones.
int64_t add_reset(
    struct table *t, const int64_t *slots, int64_t count, double ts, int64_t notice, int64_t spares, int64_t position,
    int64_t *out
) {
    const struct moment deploy = {ts, notice};
    int64_t changed = 0;
    for (int64_t at = 0; at < count; at++) {
        struct series *series = series_to_write(t, slots[at]);
        const bool is_newest = !series->resets[1].position || precedes(series->resets[1], deploy);
        const bool is_second = precedes(deploy, series->resets[1]) && (!series->resets[0].position || precedes(series->resets[0], deploy));
        if (!is_newest && !is_second) continue;
        expand(t, slots[at]);
        FOR_ROWS(row, t, slots[at]) {
            if (row->base.resets_owed == 2) part_with_oldest_reset(t, row);
            if (is_newest || row->base.resets_owed) row->base.resets_owed++;
        }
        if (is_newest) series->resets[0] = series->resets[1], series->spares[0] = series->spares[1];
        series->resets[is_newest] = deploy, series->spares[is_newest] = spares;
        if (settle_series(t, slots[at], position)) out[changed++] = slots[at];
    }
    return changed;
}

// A base cannot give back a deploy that it has taken. Without that deploy it might be firing, so it is unknown and owes
// a healthy run, unless a whole run or the newer deploy has since given it its state.
static void doubt_reset(struct table *t, struct row *row, int which) {
    const struct series *series = series_of(t, row->slot);
    struct machine *base = &row->base;
    const bool has_run = base->state == FIRING || (base->state == CLEAR && base->dated > series->resets[which].ts);
    const bool is_reset_anyway = !which && !base->resets_owed && !row->pod && !series->spares[1];
    if (!t->rule.is_reset_by_deploy || has_run || is_reset_anyway) return;
    base->state = UNKNOWN, base->dated = larger(base->dated, series->resets[which].ts);
    if (!(row->flags & OWES)) row->flags |= OWES, t->owing[row->slot]++;
}

// Takes a deploy away from the series that have it.
int64_t drop_reset(
    struct table *t, const int64_t *slots, int64_t count, double ts, int64_t notice, int64_t position, int64_t *out
) {
    int64_t changed = 0;
    for (int64_t at = 0; at < count; at++) {
        const struct moment *resets = series_of(t, slots[at])->resets;
        const int which = resets[1].position == notice && resets[1].ts == ts;
        if (resets[which].position != notice || resets[which].ts != ts) continue;
        struct series *series = series_to_write(t, slots[at]);
        expand(t, slots[at]);
        FOR_ROWS(row, t, slots[at]) {
            if (row->base.resets_owed >= 2 - which) row->base.resets_owed--;
            else doubt_reset(t, row, which);
        }
        if (which) series->resets[1] = series->resets[0], series->spares[1] = series->spares[0];
        series->resets[0] = (struct moment){0}, series->spares[0] = false;
        if (settle_series(t, slots[at], position)) out[changed++] = slots[at];
    }
    return changed;
}

// Gives some empty slots rows, which may lie unaligned. False, with nothing changed, unless the rows are in order
// of slot, and those slots are there and empty. The caller has made room.
int64_t load_rows(struct table *t, const char *rows, int64_t count) {
    uint32_t slot = 0;
    for (int64_t at = 0; at < count; at++) {
        const uint32_t before = slot;
        memcpy(&slot, rows + at * t->stride + offsetof(struct row, slot), sizeof slot);
        if (slot < before || slot >= t->slots || t->first[slot]) return false;
    }
    struct row *row = NULL;
    for (int64_t at = 0; at < count; at++) {
        const uint32_t number = take_row_number(t);
        struct row *before = row;
        row = memcpy(row_at(t, number), rows + at * t->stride, t->stride);
        if (before && slot != row->slot) shrink(t, slot);
        slot = row->slot, row->next = 0;
        if (t->first[slot]) before->next = number, t->further++;
        else t->first[slot] = number;
        if (t->overrides) *choice_of(t, row) = t->choices[slot];
        t->has_had_alerts |= ORIGIN(row->variant) == ALERT;
        t->firing[slot] += row->flags & FIRES, t->owing[slot] += !!(row->flags & OWES);
        t->due[slot] = t->blocks_due[slot / SLOTS_PER_BLOCK] = 0, unsettle(t, slot);
    }
    if (row) shrink(t, slot);
    return true;
}

int64_t set_records(struct table *t, const int64_t *slots, int64_t count, const char *records) {
    for (int64_t at = 0; at < count; at++) memcpy(series_to_write(t, slots[at]), records + at * sizeof *t->records, sizeof *t->records);
    return 0;
}

// Their subjects have left.
int64_t forget(struct table *t, const int64_t *slots, int64_t count) {
    for (int64_t at = 0; at < count; at++) {
        stir(t, slots[at]);
        if (!t->first[slots[at]] && !t->record_of[slots[at]]) continue;  // A page that is never written takes no memory.
        before_write(t, slots[at]), unsettle(t, slots[at]);
        if (calm_row_of(t, slots[at])) drop_calm_row(t, slots[at]);
        while (t->first[slots[at]]) drop_row(t, &t->first[slots[at]]);
        const uint32_t record = t->record_of[slots[at]];
        if (record) t->records[record] = (struct series){.recovered = t->records_free}, t->records_free = record;
        t->record_of[slots[at]] = 0;
    }
    return 0;
}

// The same for one subject in some tables, which end with a null.
int64_t forget_in_tables(struct table *const *tables, int64_t slot) {
    for (; *tables; tables++)
        if (0 <= slot && slot < (*tables)->slots) forget(*tables, &slot, 1);
    return 0;
}

// Gives a series a row that fires as another series does, until it has had enough samples for a run.
// Returns whether that one fires, which it does not while it is behind. The caller has checked `has_room`.
int64_t stand_in(struct table *t, int64_t left, int64_t joined, int64_t variant, double time, int64_t position) {
    FOR_ROWS(old, t, left) {
        const bool fires = old->flags & FIRES && time <= silent_after(t, old) && !is_behind(old, time);
        if (!fires || t->first[joined] || t->rule.silent_for_s) continue;
        const struct machine was = replay(t, old, THE_END);
        struct row *row = add_row(t, joined);
        restart(t, row, FIRING, -INFINITY);
        row->variant = variant, row->since = old->since, row->began = old->began, row->born = time;
        row->base.dated = was.dated, row->base.fired_ts = was.fired_ts, row->base.stands_in = larger(t->rule.samples, t->rule.out_of);
        row->base.proof_first = was.proof_first, row->base.proof_last = was.proof_last, row->base.resets_owed = 0;
        settle_series(t, joined, position);
        return true;
    }
    return false;
}
