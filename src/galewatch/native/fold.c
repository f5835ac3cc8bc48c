// Files samples in their conditions' tables. It returns to Python only where a reading may have changed, and
// for facts and deploys. docs/evidence.md has the rules.

#include "meters.h"

// Why the fold stopped. The first three may come together, after the sample. The next four are before it.
// SCRAPED may come with any of those that Python handles.
enum { END = 0, CHANGED = 1, REVISED = 2, KEEP_LABELS = 64, STATEMENT = 4, NO_ROOM = 8, UNKNOWN_SERIES = 16, LATECOMER = 32, SCRAPED = 128 };

// In place of a table's number: the series' events count for nothing, are facts or deploys, or are of an
// instance that has left.
enum { IGNORED = -1, STATED = -2, DEPARTED = -3 };

// The marks on a row of a frame, and the variants that are special. See evidence/frames/variants.py.
enum { MARK_SHIFT = 61, MARK_ENDED = 1, MARK_GAP = 2, MARK_EARLY = 3, UNLABELLED = 1 << 2, EARLY = 2 << 2 };

// See `prefetch`.
enum { BATCH = 32, ROWS_AHEAD = 6, TABLES_AHEAD = 3 };

// Above a row's kinship: how often Prometheus scrapes its job, in milliseconds. See evidence/frames/provenance.py.
enum { SCRAPE_SHIFT = 16, SCRAPE_MS_MAX = (1 << 24) - 1, METERED_SHIFT = 61, LABELLED_SHIFT = 62 };

enum { WATCHED_PLACES = 1 << 16 };  // See `cursor.watched`.
const int64_t target_constants[] = {IS_UP, WATCHED_PLACES};

enum { NO_INSTANCE = 1 };  // In place of a pod. See evidence/event.py.

#define GAP_STAMP UINT32_MAX
#define JOINED_WITHIN_S 0.001  // Of one delta's end and the next one's start.
#define ALERT_DOUBTED_S 5.0  // Copies that peers send at once come closer together than this.
#define FASTEST_SCRAPE_S 0.25
#define PAUSE_MIN_S 5.0
#define RIGHT_WITHIN_S 2.0  // A clock that has been put right may still be this far ahead of log time.

// The fifth of Alertmanager's peers sends what it saw this long before. native/fold.py reads it too.
const int64_t PEERS_LAG_S = 60;

struct sample {
    int64_t position, variant;
    uint32_t pod, stamp;
    uint16_t kinship;
    uint32_t scrape_ms;  // 0 if it is not known.
    int64_t target;  // Likewise.
    double sent_ts, value;
    double ts;  // What it counts as dated.
    double time;  // The log's.
    bool by_host;
};

static inline float discovered_of(const struct sample *s) { return s->scrape_ms / 1000.0f; }

// Finding a sample's row

static inline bool is_alert(int64_t variant) { return ORIGIN(variant) == ALERT; }

HOT bool is_its_row(const struct row *row, const struct sample *s) {
    // Gateways may differ on whether a series is a recording rule, and 0.5.0 knew no families or pods.
    const bool has_its_labels = !((row->variant ^ s->variant) & 0xFFFFFFFFFFFC);
    const bool is_old = LABELS(row->variant) && !FAMILY(row->variant);
    return has_its_labels && is_alert(row->variant) == is_alert(s->variant) && (row->pod == s->pod || is_old);
}

static struct row *find_after(struct table *t, const struct row *row, const struct sample *s) {
    // A scrape has a series' variants in the same order each time, so most long chains need no walk.
    uint32_t number = t->last_found ? row_at(t, t->last_found)->next : 0;
    const struct row *guess = row_at(t, number);
    if (!guess || guess->slot != row->slot || guess->variant != s->variant || guess->pod != s->pod)
        for (number = row->next; number && !is_its_row(row_at(t, number), s);) number = row_at(t, number)->next;
    return row_at(t, t->last_found = number);
}

HOT struct row *find(struct table *t, int64_t slot, const struct sample *s) {
    struct row *row = row_at(t, t->first[slot]);
    return !row || is_its_row(row, s) ? row : find_after(t, row, s);
}

static inline bool has_one_sample(const struct table *t, const struct row *row) {
    return BUFFER_TS(t, row)[DEPTH - 2] == -INFINITY && BUFFER_TS(t, row)[DEPTH - 1] > -INFINITY;
}

HOT bool has_company(const struct table *t, const struct row *row) {
    return row->next || row != row_at(t, t->first[row->slot]);
}

HOT bool another_owes(const struct table *t, const struct row *row) {
    return has_company(t, row) && t->owing[row->slot] > !!(row->flags & OWES);
}

// Whether its sender may yet come under another variant, after an upgrade.
static inline bool awaits_labels(const struct row *row) { return row->flags & POOLED && (row->pod || row->heard <= row->until); }

// Whether an earlier release would have filed a sample in this row: it ignored the labels of plain events, and
// OTLP's scopes. See `scoped` in evidence/frames/variants.py.
static inline bool was_pooled_in(const struct row *row, const struct sample *s) {
    if (row->pod != s->pod || is_alert(s->variant)) return false;
    if (ORIGIN(row->variant) == PLAIN) return ORIGIN(s->variant) == PLAIN && (!row->variant || row->flags & HEIR);
    const int64_t difference = row->variant ^ s->variant;
    const int64_t scope = FAMILY(row->variant) ? FAMILY(difference) : LABELS(difference) & 0x1FFF;  // 0.5.0 knew no families.
    return scope && LABELS(difference) == scope && !REPLICA(difference);
}

// Whether the samples in a pooled row may have been this variant's. The log tells of plain events. Of scopes
// it does not, so a debt that holds back an undo passes to none: another scope may have read bad too.
static bool may_inherit(const struct row *row, const struct sample *s) {
    if (!row->variant) return !row->ended || row->ended == LABELS(s->variant);
    return !(row->flags & HEIR);
}

// Whether a row is of a variant's family, and at another address.
static inline bool is_elsewhere(const struct table *t, const struct row *row, int64_t variant, uint16_t kinship, uint32_t pod) {
    return are_kin(t, row, variant, kinship) && LABELS(row->variant) != LABELS(variant) && row->pod == pod;
}

// Whether a new variant carries on from this row, with its state and a run towards firing.
static bool takes_its_place(const struct table *t, const struct row *row, const struct sample *s) {
    if ((row->variant & ~3) == UNLABELLED) return true;
    if (awaits_labels(row) && was_pooled_in(row, s)) return may_inherit(row, s);
    const bool has_stopped = row->flags & ENDED || silent_after(t, row) < s->time;
    if (!has_stopped || REPLICA(row->variant) != REPLICA(s->variant) || row->pod != s->pod) return false;
    const struct handover h = handover_of(t, row, s->variant, s->kinship, s->target, s->ts, s->time);
    return succession(&h) == SAME;
}

// Whether a row's debt may really be that of a sample's variant: from another server, at another address, or
// from when they shared a row.
static bool may_owe_for(const struct table *t, const struct row *row, const struct sample *s) {
    if (row->flags & HEIR && was_pooled_in(row, s)) return true;
    const bool is_twin = LABELS(row->variant) && LABELS(row->variant) == LABELS(s->variant);
    return row->flags & OWES && row->pod == s->pod && (is_twin || are_kin(t, row, s->variant, s->kinship));
}

// The link to the row that a full series gives up for a bad sample, or null. Variants that were seen only
// once go first, so that a label which differs on every sample pushes out no real series.
static uint32_t *least_wanted(struct table *t, int64_t slot) {
    uint32_t *healthy = NULL, *last_single = NULL;
    int singles = 0;
    for (uint32_t *link = &t->first[slot]; *link; link = &row_at(t, *link)->next) {
        const struct row *row = row_at(t, *link);
        if (row->flags & OWES) continue;
        if (has_one_sample(t, row) && !row->run) return link;
        if (has_one_sample(t, row)) singles++, last_single = link;
        else if (!row->run && (!healthy || row->heard < row_at(t, *healthy)->heard)) healthy = link;
    }
    return singles > VARIANTS_MAX / 2 ? last_single : healthy;
}

// Counts a bad sample of a variant that was never seen. Many such, and no second of any, can make no run.
// A meter counts the samples that a new start time leaves with no rate.
static void count_stranger(struct table *t, struct series *series, double time) {
    if (!series->strangers || series->strangers_to + t->rule.unknown_after_s < time)
        series->strangers = 0, series->strangers_from = time;
    series->strangers += series->strangers < UINT16_MAX, series->strangers_to = time;
}

// Whether a row was silent only because its samples lag: by their own dates, this one follows in time.
static inline bool follows_on(const struct table *t, const struct row *row, const struct sample *s) {
    return s->ts <= silent_after(t, row) && s->time <= dropped_after(t, row);
}

// A release may change which of a series' labels make its family.
static inline void set_variant(struct row *row, int64_t variant) {
    if ((row->variant ^ variant) & ~3) row->flags &= ~NAMED;
    row->variant = variant;
}

HOT bool brings_a_target(const struct table *t, const struct row *row, const struct sample *s) {
    return s->target && t->scrapes_at && scrapes_of(t, row).target != s->target;
}

static void note_replaced(struct table *t, const struct row *row) {
    struct series *series = series_to_write(t, row->slot);
    series->replaced = larger(series->replaced, row->heard);
}

// Finds a row for a variant that is new, or has been silent in `row`. Null if there is no room, or if the
// sample is a late copy from a variant that has been replaced.
static struct row *open_row(struct table *t, int64_t slot, struct row *row, const struct sample *s, int *news) {
    if (t->due[slot] < s->time && drop_silent_rows(t, slot, s->time)) *news |= CHANGED, row = find(t, slot, s);
    if (!row && LABELS(s->variant) && !s->pod && s->ts <= series_of(t, slot)->replaced) return NULL;
    int count = 0;
    bool is_watched = !t->first[slot] && !series_of(t, slot)->heard;  // A series starts clear.
    bool may_owe = false;
    struct row *left = NULL;
    FOR_ROWS(other, t, slot) {
        may_owe |= may_owe_for(t, other, s);
        count++, is_watched |= silent_after(t, other) >= s->time && !(other->flags & ENDED);
        if (other->pod && !s->pod) *news |= CHANGED;  // It may be the first that names no pod.
        // If several exporters have moved, the debt goes to the last to come back.
        if (!row && takes_its_place(t, other, s) && (!left || stood_beside_a_debtor(t, other))) left = other;
    }
    if (left) row = left, set_target(t, row, s->target);
    if (left && awaits_labels(row) && was_pooled_in(row, s)) row->flags = (row->flags & ~POOLED) | HEIR, row->ended = 0;
    else if (left && LABELS(row->variant)) row->flags |= MOVED, note_replaced(t, row);
    const bool is_second = row && stood_beside_a_debtor(t, row);
    const double born = is_second ? row->born : s->ts;
    const uint16_t marks = is_second ? row->flags & APART : 0;
    int state = is_watched && !may_owe ? CLEAR : UNKNOWN;
    if (row) {
        *news |= CHANGED;
        set_variant(row, s->variant);
        row->kinship = s->kinship, row->pod = s->pod, row->flags = (row->flags & ~ENDED) | marks;
        if (silent_after(t, row) >= s->time) return row;
        if (follows_on(t, row, s)) {
            row->since = row->began = s->position, hint(t, slot);
            return row;
        }
        // One that does not owe was kept only for its run or its age, and starts as a new one does.
        if (row->flags & OWES) state = UNKNOWN;
    } else {
        const bool is_bad = leads_by(t->overrides ? t->overrides + t->choices[slot] : &t->rule, s->value) == FIRING;
        if (is_bad && t->rule.samples > 1 && (s->variant || s->pod)) count_stranger(t, series_to_write(t, slot), s->time);
        if (count >= VARIANTS_MAX || (count && t->is_full)) {
            if (overflows_until(t, slot) < s->time) *news |= CHANGED;
            series_to_write(t, slot)->overflowed = s->time;
            uint32_t *link = is_bad ? least_wanted(t, slot) : NULL;
            if (!link) return NULL;
            if (row_at(t, *link)->pod) *news |= CHANGED;
            drop_row(t, link);
        }
        row = add_row(t, slot);
        row->variant = s->variant, row->kinship = s->kinship, row->pod = s->pod;
    }
    const double until = awaits_labels(row) && !row->pod ? row->until : 0;
    const double heir = awaits_labels(row) && !row->variant ? row->ended : 0;
    restart(t, row, state, s->ts);
    row->until = until, row->ended = heir, row->flags |= marks;
    row->born = is_alert(s->variant) ? smaller(s->sent_ts, s->ts) : born;
    if (state == UNKNOWN) row->since = row->began = s->position;
    if (state == UNKNOWN || s->pod) *news |= CHANGED;
    return row;
}

// Whether a sample counts

HOT bool is_repeat(const struct row *row, const struct sample *s) {
    for (int place = 0; place < DEPTH; place++)
        if (row->stamp[place] == s->stamp && (row->value[place] == s->value || (isnan(s->value) && isnan(row->value[place]))))
            return true;
    return false;
}

// The window of a rule with `out_of` holds only so many samples, so copies of one scrape must not fill it. True
// if a sample would count in that window, and agrees with a neighbour that is less than one interval away.
static inline bool is_same_scrape(const struct table *t, const struct row *row, const struct sample *s) {
    const int leads = leads_to(t, row, s->value);
    if (!t->rule.out_of || row->state == FIRING || (leads != FIRING && row->toward != FIRING)) return false;
    const double *ts = BUFFER_TS(t, row), gap_s = least_gap(interval_of(&t->rule, s->variant, discovered_of(s)));
    int next = 0;
    while (next < DEPTH && ts[next] <= s->ts) next++;
    for (int place = next ? next - 1 : 0; place <= next && place < DEPTH; place++)
        if (fabs(s->ts - ts[place]) < gap_s && leads_to(t, row, row->value[place]) == leads) return true;
    return false;
}

// A sample that is ahead of log time is dated at its arrival, and so would a copy of it be. So a copy is known
// by the sender's own clock: it is from when that was fast, and older than all of the buffer.
static inline bool is_old_as_sent(const struct row *row, const struct sample *s) {
    for (int place = 0; place < DEPTH; place++)
        if (s->sent_ts >= row->sent_ts[place]) return false;
    return row->ahead_from && s->sent_ts >= row->ahead_from;
}

// Whether a sample that was old as sent, but dated like a fresh one, has come since the row's newest.
static inline bool awaits_right_clock(const struct row *row, double newest_ts) { return row->ahead_from < 0 && -row->ahead_from > newest_ts; }

// Whether a sample that is old as sent counts after all, because its clock has been put right. Copies can have the
// same dates. But they come all at once, or among the fast clock's own samples, so the first such sample starts a wait.
static bool is_put_right(const struct table *t, struct row *row, const struct sample *s) {
    const double *newest = BUFFER_TS(t, row) + DEPTH - 1;
    if (s->sent_ts > s->time + RIGHT_WITHIN_S) return false;
    if (!awaits_right_clock(row, *newest)) row->ahead_from = -s->time;
    const double since = -row->ahead_from;
    return s->sent_ts >= since && s->time >= since + RIGHT_WITHIN_S && s->time > *newest + 1.5 * longest_gap(newest);
}

static inline uint32_t fingerprint(const struct sample *s) { return fingerprint_of(s->stamp, s->value); }

// Samples that share a `ts`, or are all ahead of the log's clock, have no order but the log's. If they are
// sent again, the last of them and the first would make a run that never happened. So a row remembers the
// first of such a stretch, as its anchor. True if that has come again.
static inline bool is_sent_again(struct row *row, const struct sample *s, double newest_ts) {
    const uint32_t hash = fingerprint(s);
    const bool is_ahead = s->sent_ts > s->time, was_ahead = row->flags & AHEAD;
    row->flags = (row->flags & ~AHEAD) | (is_ahead ? AHEAD : 0);
    if (is_ahead && (!row->ahead_from || s->sent_ts < row->ahead_from)) row->ahead_from = s->sent_ts;
    if (hash == row->anchor && (is_ahead || was_ahead || s->ts <= newest_ts)) return true;
    if (is_ahead ? !was_ahead || s->ts >= newest_ts + 1 : s->ts > newest_ts) row->anchor = hash;
    return false;
}

// A notification says how an alert stands now, so it is dated at its arrival. But Alertmanager's peers may
// each send one, late. False for a "resolved" that is older than a firing which is not in doubt. Any
// "resolved" ends one that is: the peers share what was last sent, so it may be their last word.
static bool hear_alert(const struct table *t, struct row *row, const struct sample *s) {
    const double sent_ts = smaller(s->sent_ts, s->time);
    if (s->value == 0) {
        const bool is_old = sent_ts < row->born || (sent_ts <= row->ended && row->born < row->ended);
        if (row->flags & FIRES && !(row->flags & DOUBTED) && is_old) return false;
        row->ended = larger(row->ended, sent_ts), row->flags &= ~DOUBTED;
    } else if (!isnan(s->value)) {
        // An alert that really fires again may keep its first start too. Only that one will be repeated.
        const double until = larger(s->time + ALERT_DOUBTED_S, BUFFER_TS(t, row)[DEPTH - 1] + PEERS_LAG_S);
        if (row->value[DEPTH - 1] == 0 && sent_ts < row->ended) row->flags |= DOUBTED, row->until = until;
        else if (s->time >= row->until || sent_ts >= row->ended) row->flags &= ~DOUBTED;
        row->born = larger(row->born, sent_ts);
    }
    return true;
}

// An alert's stretches begin when it says that it began or ended, and last until its newest notification.
static void trace_alert(const struct table *t, struct row *row, const struct sample *s) {
    if (!t->trace_at || isnan(s->value) || row->flags & DOUBTED) return;
    const int state = leads_to(t, row, s->value) == FIRING ? FIRING : CLEAR;
    const double first = larger(smaller(s->sent_ts, s->ts), trace_of(t, row)->first);
    extend(trace_of(t, row), &(struct stretch){first, s->ts, s->position, 0, 1, state, state}, INFINITY);
}

// Whether one server of an HA pair has missed scrapes before this sample. The other covered those, so a run
// that bridged them could join bad readings that had healthy ones between them. A twin that merely scrapes
// more often breaks no run that its own samples have agreed with all the while.
static bool has_missed_scrapes(const struct table *t, const struct row *row, const struct sample *s) {
    const double *newest = BUFFER_TS(t, row) + DEPTH - 1;
    if (!row->run || !REPLICA(s->variant) || s->ts <= *newest) return false;
    const double usual_s = longest_gap(newest);
    FOR_ROWS(twin, t, row->slot) {
        if (twin == row || LABELS(twin->variant) != LABELS(row->variant) || twin->pod != row->pod) continue;
        int meanwhile = 0;
        // A break in the twin's run has the date of the sample after it. If it counted as a scrape too, the two
        // servers would break each other's runs in turn, for ever.
        for (int at = 0; at < t->rule.earlier + DEPTH; at++)
            meanwhile += twin->ts[at] > *newest && twin->ts[at] < s->ts && (!at || twin->ts[at] != twin->ts[at - 1]);
        if (usual_s && s->ts - *newest > 2.5 * usual_s) return true;
        if (meanwhile <= 1) continue;
        const struct machine its = replay(t, twin, (struct moment){s->ts, 0});
        if (its.leads != row->toward || its.first_ts > *newest) return true;
    }
    return false;
}

// Senders that are catching up

// Takes the lag of a row's newest sample. A sender that has fallen far behind its usual lag may be replaying a backlog,
// at any speed, so it waits until it is back there, and so does a new sibling. One with no usual lag yet waits until its next
// sample is overdue, and again after each gain or fall. A gain in mid-wait proves a replay, which may only have stalled.
static void follow_lag(const struct table *t, struct row *row, const struct sample *s) {
    struct lag *lag = &row->base.lag;
    const double late_s = t->rule.late_s, lag_s = smaller(s->time - s->ts, UINT16_MAX);
    // A lag that wavers around the limit must not begin a wait each time that it passes it.
    if (lag_s <= late_s) *lag = (struct lag){.least_s = lag->least_s && !lag->is_gaining ? lag_s : 0};
    if (has_lost_its_pace(lag) && lag->least_s >= late_s && lag_s <= lag->least_s + late_s) *lag = (struct lag){.least_s = lag->least_s};
    if (lag_s <= late_s || has_lost_its_pace(lag)) return;
    const double gap_s = s->ts - BUFFER_TS(t, row)[DEPTH - 1];
    int usual_s = gap_s < INFINITY ? lag->least_s : series_of(t, row->slot)->usual_lag - 1;
    if (gap_s == INFINITY) FOR_ROWS(other, t, row->slot) if (has_lost_its_pace(&other->base.lag)) usual_s = other->base.lag.least_s;
    const bool was_waiting = s->time <= end_of_wait(lag), has_fallen_far = (!was_waiting || usual_s <= 2 * late_s) && usual_s >= 0 && lag_s > usual_s + 2 * late_s;
    if (has_fallen_far) { *lag = (struct lag){.behind_until = s->time, .is_gaining = true, .least_s = larger(usual_s, 1)}; return; }
    // A sender that is late and sends in batches wavers, so only a large loss is a new fall.
    const double waver_s = lag->least_s >= late_s && !lag->is_gaining ? 2 * late_s : late_s;
    const bool falls = !lag->least_s || lag_s > lag->least_s + waver_s, gains = lag_s < lag->least_s - 1;
    if (!falls && !gains && !(lag->is_gaining && s->time > lag->behind_until)) return;
    const double since = was_waiting ? lag->behind_until - lag->behind_for_s : s->time;
    const double fell = was_waiting && !falls ? lag->behind_until - lag->fallen_for_s : s->time;
    const bool is_gaining = gains && s->time >= fell + 1;  // The samples of one batch prove nothing.
    const double next_s = gap_s < INFINITY ? gap_s : interval_of(&t->rule, s->variant, discovered_of(s));
    const uint32_t until = s->time + (is_gaining ? late_s : larger(late_s, next_s));
    const uint16_t least_s = falls || gains ? lag_s : lag->least_s;
    *lag = (struct lag){until, smaller(until - since, UINT8_MAX), smaller(until - fell, INT8_MAX), is_gaining, least_s};
}

// Brings BEHIND up to date, after a sample that found the row in the state `was`. True if it now reads otherwise.
static bool mark_behind(struct table *t, struct row *row, int was, bool was_behind, const struct sample *s) {
    const bool is_marked = s->time <= end_of_wait(&row->base.lag) && (was_behind || was != CLEAR || row->state != CLEAR);
    row->flags = (row->flags & ~BEHIND) | (is_marked ? BEHIND : 0);
    if (is_marked != was_behind) row->since = s->position, hint(t, row->slot);
    return is_marked != was_behind;
}

// Filing

// Whether a row has paused before a sample that is dated `ts`. Its usual gap is the second longest of those that
// it keeps: the longest may have been a pause too, and the shortest may lie between two servers' copies.
HOT bool follows_a_pause(const double *newest, double heard, double ts) {
    // The usual gap is no shorter than the shorter of the last two, which settles it for nearly every sample.
    const double least_s = smaller(newest[0] - newest[-1], newest[-1] - newest[-2]);
    if (newest[-2] > -INFINITY && ts - heard <= PAUSE_GAPS * least_s) return false;
    double longest_s = 0, usual_s = 0;
    for (int back = 0; back < 2 * DEPTH - 1 && newest[-back - 1] > -INFINITY; back++) {
        const double gap_s = gap_before(newest - back);
        usual_s = larger(usual_s, smaller(gap_s, longest_s)), longest_s = larger(longest_s, gap_s);
    }
    return ts - heard > PAUSE_GAPS * (usual_s ? usual_s : USUAL_SCRAPE_S);
}

static bool has_paused(const struct table *t, const struct row *row, double ts) {
    return follows_a_pause(BUFFER_TS(t, row) + DEPTH - 1, row->heard, ts);
}

// A subject whose series come and go, as a GPU's do with each job, has not paused while one followed another.
static void join_series_without_a_pause(const struct table *t, struct row *row) {
    FOR_ROWS(other, t, row->slot) {
        if (other == row || is_alert(other->variant) || other->heard == -INFINITY) continue;
        if (row->heard <= other->heard + PAUSE_MIN_S || !has_paused(t, other, row->heard)) row->resumed = smaller(row->resumed, other->resumed);
    }
}

// Moves the oldest sample from the buffer to the base machine. Returns the place of the new one.
HOT int file(struct table *t, struct row *row, const struct sample *s, double value) {
    trace_place(&row->base, trace_of(t, row), t, row, 0);
    t->runs[0]++;
    if (!isnan(value) && s->ts > row->heard + PAUSE_MIN_S && has_paused(t, row, s->ts)) row->resumed = s->ts;
    double *ts = BUFFER_TS(t, row);
    if (t->rule.earlier > DEPTH) memmove(row->ts, row->ts + 1, (t->rule.earlier - DEPTH) * sizeof *ts);
    memmove(ts - DEPTH, ts - DEPTH + 1, DEPTH * sizeof *ts);  // Every row has these, and a fixed size needs no call.
    if (t->rule.out_of) memmove(bad_beside(&t->rule, row->ts), bad_beside(&t->rule, row->ts + 1), t->rule.earlier * sizeof(int64_t));
    int place = 0;
    for (; place < DEPTH - 1 && ts[place + 1] <= s->ts; place++) {
        ts[place] = ts[place + 1], row->value[place] = row->value[place + 1];
        row->position[place] = row->position[place + 1], row->stamp[place] = row->stamp[place + 1];
        row->sent_ts[place] = row->sent_ts[place + 1];
    }
    row->sent_ts[place] = s->sent_ts;
    ts[place] = s->ts, row->value[place] = value, row->position[place] = s->position, row->stamp[place] = s->stamp;
    if (!isnan(value) && s->ts > row->heard) row->heard = s->ts;
    if (t->rule.out_of) mark_bad(t, row);
    return place;
}

// A delta that comes late may close a gap that was read as zero. True if it has taken that zero's place.
static bool closes_gap(struct table *t, struct row *row, const struct sample *s) {
    for (int place = 0; place < DEPTH; place++)
        if (row->stamp[place] == GAP_STAMP && fabs(BUFFER_TS(t, row)[place] - s->ts) <= JOINED_WITHIN_S) {
            row->value[place] = s->value, row->position[place] = s->position, row->stamp[place] = s->stamp;
            return true;
        }
    return false;
}

// A pod counts until it has missed three scrapes. Its samples may come in batches, so it is also allowed as
// long again as this one took to come. True if the series must be looked at sooner than it would have been.
static bool extend_pod(const struct table *t, struct row *row, const struct sample *s) {
    const double *newest = BUFFER_TS(t, row) + DEPTH - 1, was = row->until;
    double interval_s = newest[-2] > -INFINITY ? longest_gap(newest) : 0;
    if (newest[-6] > -INFINITY) interval_s = smaller(interval_s, longest_gap(newest - 3));  // It was a pause.
    const bool is_guess = interval_s < FASTEST_SCRAPE_S && !t->rule.scrape_s;
    interval_s = is_guess ? USUAL_SCRAPE_S : larger(interval_s, t->rule.scrape_s);
    const double until = s->time + (s->time - s->ts) + 3 * interval_s;
    row->until = row->flags & GUESSED ? until : larger(was, until);
    row->flags = (row->flags & ~GUESSED) | (is_guess ? GUESSED : 0);
    return row->until < was;
}

// Whether a row has had a whole run since another was last heard. A machine that is clear already dates any
// few healthy samples, even copies of one reading.
static bool has_run_since(const struct table *t, const struct row *row, const struct row *old) {
    if (row->state == UNKNOWN || row->run) return false;
    const struct machine m = replay(t, row, THE_END);
    if (m.dated <= old->heard) return false;
    if (m.state == FIRING || m.proof_last > old->position[DEPTH - 1]) return true;
    if (!m.count) return true;  // A very long run is counted afresh once it is whole.
    return m.leads == CLEAR && is_whole(&m, rule_of(t, row), row->variant, BUFFER_TS(t, row)[DEPTH - 1]);
}

// Whether one of a row's family has read bad since the row last read healthy, or has long been another target.
static bool is_contradicted(const struct table *t, const struct row *row) {
    if (leads_to(t, row, row->value[DEPTH - 1]) != CLEAR) return false;
    FOR_ROWS(debtor, t, row->slot) {
        const bool is_kin = is_elsewhere(t, row, debtor->variant, debtor->kinship, debtor->pod);
        const bool is_bad = debtor->flags & OWES && leads_to(t, debtor, debtor->value[DEPTH - 1]) == FIRING;
        if (is_kin && is_bad && debtor->heard >= row->heard) return true;
        if (!is_kin || !(debtor->flags & OWES)) continue;
        const struct handover h = handover_of(t, debtor, row->variant, row->kinship, scrapes_of(t, row).target, row->born, row->heard);
        if (succession(&h) == OTHER) return true;
    }
    return false;
}

// Notes in the rows that owe how far this one has carried on from them, since it may be gone before they go.
// Whether their targets have gone is asked only then.
static void carry_on(struct table *t, const struct row *row) {
    FOR_ROWS(old, t, row->slot) {
        const bool has_moved = LABELS(old->variant) != LABELS(row->variant) && !is_alert(old->variant);
        if ((old->flags & (OWES | ENDED)) != OWES || !has_moved || !succeeds(t, row, old, INFINITY)) continue;
        old->ended = larger(old->ended, row->heard);
        if (has_run_since(t, row, old)) old->flags |= OUTRUN;
    }
}

// Drops the rows that owe and have ended or fallen silent, and whose place this one has taken. It must first
// have a whole run of its own since then, which either pays the debt or makes it this row's. True if any went.
static bool drop_predecessors(struct table *t, const struct row *row, const struct sample *s) {
    bool any = false;
    for (uint32_t *link = &t->first[row->slot]; *link;) {
        struct row *old = row_at(t, *link);
        const bool is_lost = old->flags & OWES && (old->flags & ENDED || silent_after(t, old) < s->time);
        if (is_lost && succeeds(t, row, old, s->time) && has_run_since(t, row, old)) {
            note_replaced(t, old);
            old->since = s->position;
            drop_row(t, link), any = true;
        } else {
            link = &old->next;
        }
    }
    return any;
}

// For each of the series' two deploys, a bit: whether the row was firing just before it.
static int fired_before_deploys(const struct table *t, const struct row *row) {
    int bits = 0;
    for (int which = 0; which < 2; which++) {
        const struct moment deploy = series_of(t, row->slot)->resets[which];
        const struct machine then = replay(t, row, deploy);
        bits |= (deploy.position && fired_before(row, &then, deploy.ts)) << which;
    }
    return bits;
}

// Files a sample in a row that is live. Returns CHANGED, REVISED, both or neither.
static inline int take_into(struct table *t, struct row *row, const struct sample *s, bool is_new) {
    const double *ts = BUFFER_TS(t, row), newest_ts = ts[DEPTH - 1];
    const bool alert = is_alert(s->variant), has_value = !isnan(s->value);
    const bool may_be_copy = !alert && s->stamp != GAP_STAMP;
    if (may_be_copy && (s->ts < ts[0] || is_repeat(row, s))) return END;
    const bool has_gone_back = may_be_copy && is_old_as_sent(row, s);
    if (has_gone_back && !is_put_right(t, row, s)) return END;
    if (may_be_copy && !is_new && is_same_scrape(t, row, s)) return END;
    const bool may_be_late = alert || row->base.resets_owed;
    const struct moment *deploy = &series_of(t, row->slot)->resets[1];
    const bool is_late = may_be_late && s->sent_ts < deploy->ts && deploy->position;
    const int fired = is_late ? fired_before_deploys(t, row) : 0;
    const double born = row->born;
    const int doubted = row->flags & DOUBTED;
    if (alert && !hear_alert(t, row, s)) return END;
    if (alert) trace_alert(t, row, s);

    int news = row->pod != s->pod || row->born != born || (row->flags & DOUBTED) != doubted ? CHANGED : END;
    const bool stays_a_rule = ORIGIN(row->variant) == RULE && FAMILY(row->variant);
    set_variant(row, stays_a_rule ? (s->variant & ~3) | RULE : s->variant);
    row->kinship = s->kinship, row->pod = s->pod, row->flags = (row->flags & ~BY_HOST) | (s->by_host ? BY_HOST : 0);
    // The buffer is replayed under the new interval, which must not take back a change of state that lies in it.
    // A gateway that has just started may not know the interval yet.
    const bool is_forgotten = !s->scrape_ms && row->base.discovered_s > ONE_WRITER_S;
    if (row->state == row->base.state && !is_forgotten) row->base.discovered_s = discovered_of(s);
    if (brings_a_target(t, row, s)) set_target(t, row, s->target), news |= alert || row->flags & OWES ? CHANGED : END;
    if (row->flags & ENDED && has_value && s->ts >= row->ended) row->flags &= ~ENDED, news |= CHANGED;
    if (has_one_sample(t, row) && leads_to(t, row, row->value[DEPTH - 1]) == FIRING && series_of(t, row->slot)->strangers)
        series_to_write(t, row->slot)->strangers = 0;

    if (s->ts < row->born && !alert) {  // It is older than the sample that opened the row.
        if (row->base.state == UNKNOWN) row->base.dated = smaller(row->base.dated, s->ts);
        row->born = s->ts;
    }

    if (another_owes(t, row) && is_contradicted(t, row)) row->flags |= APART;
    const int was = row->state;
    const bool was_behind = is_behind(row, t->time);
    if (may_be_copy && s->ts > newest_ts) follow_lag(t, row, s);
    bool is_newest = false;
    if (s->ts > newest_ts + JOINED_WITHIN_S || !closes_gap(t, row, s)) {
        const bool starts_afresh = row->flags & MOVED && leads_to(t, row, s->value) == CLEAR;
        const bool breaks_run = may_be_copy && (is_sent_again(row, s, newest_ts) || has_gone_back || starts_afresh || has_missed_scrapes(t, row, s));
        row->flags &= ~(MOVED | OUTRUN);
        if (backlog_of(t, row)) *backlog_of(t, row) = (struct backlog){0};
        if (breaks_run) file(t, row, s, NAN);
        is_newest = file(t, row, s, s->value) == DEPTH - 1 && !breaks_run;
    }
    if (row->resumed == row->heard && !alert && t->scrapes_at) join_series_without_a_pause(t, row);
    if (settle(t, row, s->position)) news |= CHANGED;
    if (mark_behind(t, row, was, was_behind, s)) news |= CHANGED;
    if (!is_newest && row->flags & FIRES) news |= CHANGED;  // It may have fired sooner or later than it seemed.

    bool is_sooner = is_new || alert;
    if (row->pod && has_value && !alert) {
        if (row->until < t->time) news |= CHANGED;
        is_sooner |= extend_pod(t, row, s);
    }
    if (another_owes(t, row) && !alert) carry_on(t, row);
    if (another_owes(t, row) && drop_predecessors(t, row, s)) news |= CHANGED;
    // An alert's machine takes its end at its arrival, but its trace goes by its date.
    if (is_late && ((alert && s->value == 0) || fired != fired_before_deploys(t, row))) news |= REVISED;
    if (news || row->flags & BEHIND) set_due(t, row->slot);
    else if (is_sooner) add_due(t, row);
    return news;
}

// An alert's rule has no verdict, and does not say of which labels. So none of the series' alerts has one.
static int take_for_all_alerts(struct table *t, int64_t slot, struct sample s) {
    int news = END;
    if (calm_row_of(t, slot)) return END;
    FOR_ROWS(row, t, slot) {
        if (!is_alert(row->variant) || silent_after(t, row) < s.time || isnan(row->value[DEPTH - 1])) continue;
        s.variant = row->variant, s.kinship = row->kinship, s.pod = row->pod;
        news |= take_into(t, row, &s, false);
    }
    return news;
}

// The same for a rule that does not say of which subject. Writes the slots that changed, and returns how many.
int64_t unjudge_alerts(struct table *t, const int64_t *slots, int64_t count, double time, int64_t position, int64_t *out) {
    const struct sample s = {.position = position, .sent_ts = time, .ts = time, .time = time, .value = NAN};
    int64_t changed = 0;
    for (int64_t at = 0; at < count && slots[at] < t->slots; at++)
        if (take_for_all_alerts(t, slots[at], s)) out[changed++] = slots[at];
    return changed;
}

// Whether a host's healthy row had stopped before another of its family began, which now owes. An idle GPU's
// series does so when a job starts, and comes back when a drain has evicted the job. It is then that one's
// successor, as it would be if it had been away for long enough to be forgotten.
static bool made_way_for_a_debtor(const struct table *t, const struct row *row, const struct sample *s) {
    if (!another_owes(t, row) || row->flags & OWES || !t->scrapes_at || is_alert(s->variant)) return false;
    if (isnan(s->value) || !(row->flags & ENDED || has_paused(t, row, s->ts)) || stood_beside_a_debtor(t, row)) return false;
    FOR_ROWS(debtor, t, row->slot) {
        const bool is_kin = is_elsewhere(t, debtor, s->variant, s->kinship, s->pod);
        if (is_kin && debtor->flags & OWES && row->heard < debtor->born && debtor->born < s->ts) return true;
    }
    return false;
}

static void forget(struct table *t, const struct row *row) {
    uint32_t *link = &t->first[row->slot];
    while (row_at(t, *link) != row) link = &row_at(t, *link)->next;
    drop_row(t, link);
}

// A sample that is too old to count still shows when its exporter ran, which may have restarted in the backlog.
// `row` is its own, if it has one.
static void note_backlog(const struct table *t, int64_t slot, const struct row *row, const struct sample *s) {
    if (!t->scrapes_at || !t->owing[slot] || isnan(s->value) || s->ts <= series_of(t, slot)->replaced) return;
    FOR_ROWS(debtor, t, slot) {
        if (!(debtor->flags & OWES) || !are_kin(t, debtor, s->variant, s->kinship)) continue;
        struct backlog *late = backlog_of(t, debtor);
        if (LABELS(debtor->variant) == LABELS(s->variant)) {
            late->own_to = larger(late->own_to, s->ts);
        } else if (!row) {
            late->others_from = late->others_from ? smaller(late->others_from, s->ts) : s->ts;
            const double heard = larger(debtor->heard, larger(late->own_to, late->others_to));
            if (s->ts <= heard + t->rule.unknown_after_s) late->others_to = larger(late->others_to, s->ts);
        }
    }
}

// Any sample, and the row of its variant if there is one.
__attribute__((noinline)) static int take(struct table *t, int64_t slot, struct row *row, struct sample s, int mark) {
    const double newest_ts = row ? BUFFER_TS(t, row)[DEPTH - 1] : -INFINITY;
    stir(t, slot);
    t->has_had_alerts |= is_alert(s.variant);
    if (mark == MARK_ENDED) {
        if (!row || s.ts < newest_ts || row->flags & ENDED || is_alert(s.variant)) return END;
        row->flags |= ENDED, row->ended = s.ts, unsettle(t, slot);
        settle(t, row, s.position);
        return CHANGED;
    }
    if (mark == MARK_GAP) {
        if (!row || s.ts <= newest_ts + JOINED_WITHIN_S || s.sent_ts > s.time || s.stamp == row->stamp[DEPTH - 1]) return END;
        s.value = 0, s.stamp = GAP_STAMP;
    }
    if (s.ts + t->rule.unknown_after_s < s.time) {
        if (!mark) note_backlog(t, slot, row, &s);
        if (t->first[slot] || series_of(t, slot)->heard || isnan(s.value)) return END;
        struct series *series = series_to_write(t, slot);
        series->heard = series->sampled = larger(s.ts, 1);  // Its first sample is so old that it is silent already.
        return CHANGED;
    }
    if (!row && is_alert(s.variant) && isnan(s.value)) return take_for_all_alerts(t, slot, s);
    int news = END;
    if (row && mark != MARK_GAP && made_way_for_a_debtor(t, row, &s)) forget(t, row), row = NULL, news = CHANGED;
    const bool is_new = !row || silent_after(t, row) < s.time;
    if (is_new) {
        if (isnan(s.value) || mark == MARK_GAP) return END;
        row = open_row(t, slot, row, &s, &news);
        // A row that changes hands may refuse its first sample as too old.
        if (row && news && settle(t, row, s.position)) news |= CHANGED;
        if (news) set_due(t, slot);
    }
    return row ? news | take_into(t, row, &s, is_new) : news;
}

// Of a row whose buffer is not full yet.
static inline bool is_calm_from_the_start(const struct table *t, const struct row *row, const struct sample *s) {
    const bool has_no_past = row->flags == (s->by_host ? GUESSED | BY_HOST : GUESSED) && row->state == CLEAR && !row->run;
    return has_no_past && leads_to(t, row, row->value[DEPTH - 1]) == CLEAR && row->born <= s->ts;
}

// A short cut for nearly every sample: the newest of a row in which nothing else is going on, and one that
// does not lead away from the state. It can only end a run. False if the sample is not such a one.
HOT bool take_routine(struct table *t, struct row *restrict row, const struct sample *s) {
    const double *ts = BUFFER_TS(t, row);
    const int leads = leads_to(t, row, s->value);
    const bool is_idle = !(row->flags & ~(FIRES | OWES | GUESSED | APART | POOLED | HEIR | BY_HOST | NAMED)) && !row->base.resets_owed && !row->base.stands_in;
    if (!is_idle || (leads != row->state && leads != NEITHER) || isnan(s->value)) return false;
    if ((t->rule.out_of && row->run) || (row->flags & (OWES | FIRES)) == OWES) return false;  // A count or a debt may change.
    if (row->variant != s->variant || row->kinship != s->kinship || is_alert(s->variant) || row->pod != s->pod) return false;
    if (brings_a_target(t, row, s)) return false;
    if (ts[0] == -INFINITY && !is_calm_from_the_start(t, row, s)) return false;
    if (s->sent_ts > s->time || s->ts < ts[DEPTH - 1]) return false;
    if (row->stamp[DEPTH - 1] == GAP_STAMP || fingerprint(s) == row->anchor) return false;
    if (row->heard + t->rule.unknown_after_s < s->time || is_repeat(row, s)) return false;
    if (row->pod && (row->flags & GUESSED || row->until < t->time)) return false;
    if (another_owes(t, row) || (row->ahead_from && is_old_as_sent(row, s))) return false;
    if (s->time - s->ts > t->rule.late_s || row->base.lag.least_s) {
        if (row->state != CLEAR) return false;
        if (s->ts > ts[DEPTH - 1]) follow_lag(t, row, s);
    }
    if (t->stirred && (leads == FIRING || row->pod || leads_to(t, row, row->value[DEPTH - 1]) == FIRING)) stir(t, row->slot);
    if (s->ts > ts[DEPTH - 1]) row->anchor = fingerprint(s);
    file(t, row, s, s->value);
    set_run(t, row, NEITHER, 0);
    if (row->pod) extend_pod(t, row, s);
    return true;
}

// Whether the oldest sample of a calm row's buffer, which is at `ts`, only lengthens its run and its newest stretch.
HOT bool lengthens_run(const struct calm_row *calm, const struct rule *rule, const double *ts) {
    if (ts[-1] == -INFINITY) return !calm->has_chunks;
    const double span_s = healthy_span_s(calm, rule), usual_s = longest_gap(ts - 1);
    if (calm->is_timed != (span_s != 0) || (span_s && *ts - ts[1 - rule->samples] < span_s)) return false;
    return *ts - ts[-1] <= PAUSE_GAPS * (usual_s ? usual_s : USUAL_SCRAPE_S);
}

// Files a sample in a calm row, as `take_routine` would in the full one. Returns false, with nothing changed, unless
// the sample is healthy, in order and in time.
HOT bool take_calmly(struct table *t, struct calm_row *restrict calm, const struct sample *s) {
    const struct rule *rule = t->overrides ? t->overrides + calm->choice : &t->rule;
    if (!is_healthy(rule, s->value) || calm->variant != s->variant || calm->kinship != s->kinship || s->pod) return false;
    if (s->target && t->scrapes_at && (!calm->has_chunks || calm->target != s->target)) return false;
    if (s->sent_ts > s->time || s->time - s->ts > rule->late_s || calm->heard + rule->unknown_after_s < s->time) return false;
    const uint64_t ts_step = (uint64_t)bits_of(s->ts) - (uint64_t)bits_of(calm->heard), position_step = s->position - calm->position;
    if (!is_a_step(ts_step) || !is_a_step(position_step)) return false;
    double dates[CALM_DATES];
    list_dates(calm, dates);
    const double *ts = dates + DEPTH;
    const uint32_t newest_stamp = hash_of(calm->heard);
    if (newest_stamp == GAP_STAMP || fingerprint(s) == fingerprint_of(newest_stamp, calm->value[DEPTH - 1])) return false;
    for (int place = 0; place < DEPTH; place++)
        if (hash_of(ts[place]) == s->stamp) return false;
    if (s->ts > calm->heard + PAUSE_MIN_S && follows_a_pause(ts + DEPTH - 1, calm->heard, s->ts)) return false;
    if (*ts == -INFINITY ? calm->by_host != s->by_host : !lengthens_run(calm, rule, ts)) return false;

    calm->taken += *ts > -INFINITY && calm->taken < UINT16_MAX;
    if (ts[-1] > -INFINITY) calm->longest_gap_s = larger(calm->longest_gap_s, *ts - ts[-1]);
    memmove(calm->value, calm->value + 1, sizeof calm->value - sizeof *calm->value);
    memmove(calm->ts_steps + 1, calm->ts_steps, sizeof calm->ts_steps - sizeof *calm->ts_steps);
    memmove(calm->position_steps + 1, calm->position_steps, sizeof calm->position_steps - sizeof *calm->position_steps);
    calm->heard = s->ts, calm->position = s->position, calm->value[DEPTH - 1] = s->value;
    calm->ts_steps[0] = ts_step, calm->position_steps[0] = position_step;
    t->runs[0]++;
    return true;
}

// Files a sample in the copy of a row whose instance has left, so that its trace goes on. False if the sample
// is of another variant. With `is_new`, the row is all zeros but for `choice_of`, and becomes this variant's.
int64_t file_late(
    struct table *t, struct row *row, int64_t is_new, int64_t variant, double ts, double value, int64_t position
) {
    const struct sample s = {.position = position, .variant = variant, .stamp = hash_of(ts), .sent_ts = ts, .ts = ts, .value = value};
    if (is_new) row->variant = variant, row->heard = -INFINITY, row->base = new_machine(CLEAR, ts), empty_buffer(t, row);
    if (!is_its_row(row, &s)) return false;
    if (is_alert(variant)) trace_alert(t, row, &s);
    else if (ts >= BUFFER_TS(t, row)[0] && !is_repeat(row, &s)) file(t, row, &s, value);
    return true;
}

// Queries

// An element of a query's answer. It is dated at the newest scrape behind it, and its `scrape_ms` reaches back to just
// before the oldest. Unless all of those are newer than the row's last reading, it only shows that the series is
// still there. See ingest/scrape_dates.py.
__attribute__((noinline)) static int take_answer(struct table *t, int64_t slot, struct row *row, struct sample s) {
    const double half_ms = 0.0005, before_oldest = s.sent_ts - s.scrape_ms / 1000.0;
    double last_ts = -INFINITY;
    // A silent row's run may yet go on, so its scrapes stay counted. Only dates that were ahead of the log lapse.
    const bool is_heard = row && silent_after(t, row) >= s.time;
    for (int place = 0; row && place < DEPTH; place++)
        if (is_heard || row->sent_ts[place] <= row->heard) last_ts = larger(last_ts, row->sent_ts[place]);
    // The longest span marks a value that the query holds between rare samples. It counts only as a first reading.
    const bool is_held = s.scrape_ms == (1 << 24) - 1 && last_ts > -INFINITY;
    const bool is_same = is_held && s.value == row->value[DEPTH - 1];
    // A failed query ends every row, although Prometheus may have scraped on.
    const bool resumes = is_heard ? last_ts > -INFINITY && row->flags & ENDED && !isnan(s.value) && s.sent_ts >= last_ts : is_same;
    if (resumes) row->flags &= ~ENDED, stir(t, slot);
    s.scrape_ms = 0;
    int news = END;
    if (is_same) row->heard = larger(row->heard, s.ts);
    else if (!is_held && before_oldest + half_ms >= last_ts && (resumes || !row || !take_routine(t, row, &s))) news = take(t, slot, row, s, 0);
    if (!(row = find(t, slot, &s))) return news;
    if (resumes) settle(t, row, s.position), set_due(t, slot), news |= CHANGED;
    row->flags |= ANSWERED;
    return news;
}

// Silence

// Files a value in a table that reads silence: as a healthy sample of its whole subject, dated at its arrival.
// One that is held up for a whole silence may be a dead subject's backlog, or have a slow clock, so it leads neither way.
__attribute__((noinline)) static int take_sign_of_life(struct table *t, int64_t slot, const struct sample *s, int mark) {
    struct row *row = row_at(t, t->first[slot]);
    const double lag_s = s->time - s->ts, silent_for_s = t->rule.silent_for_s;
    if (mark || isnan(s->value)) return END;
    if (row && row->state == CLEAR && (!row->until || lag_s < row->until)) row->until = larger(lag_s, ROUNDING_S);
    const double value = lag_s > t->rule.late_s || (row && lag_s > row->until + silent_for_s) ? t->rule.fires : 0;
    if (value && row && !row->value[DEPTH - 1] && s->time < row->heard + silent_for_s / 2) return END;  // Another series is in time.
    const struct sample sign = {.position = s->position, .stamp = s->stamp, .sent_ts = s->time, .ts = s->time, .time = s->time, .value = value};
    if (row && (row->heard <= t->quiet_since || value != row->value[DEPTH - 1])) stir(t, slot);
    return row && take_routine(t, row, &sign) ? END : take(t, slot, row, sign, 0);
}

// Gives a bad sample to each row that has had none since its slot's time. That sample's position is where the silence
// began, on which the gate and the replicas agree. Writes the slots that changed, and returns how many.
int64_t take_silence(struct table *t, const double *since, double time, int64_t position, int64_t *out) {
    int64_t changed = 0;
    for (int64_t slot = 0; slot < t->slots; slot++) {
        struct row *row = row_at(t, t->first[slot]);
        if (!row || row->heard > since[slot]) continue;
        const struct sample s = {.position = row->position[DEPTH - 1] + 1, .sent_ts = time, .ts = time, .time = time};
        file(t, row, &s, 1);
        if (settle(t, row, position)) out[changed++] = slot;
    }
    return changed;
}

// Meters

// A meter's row for a sample. If there is no room, the series of the tables that follow overflow too.
static struct row *meter_row(struct table *const *tables, int64_t slot, const struct sample *s, int *news) {
    struct table *t = *tables;
    struct row *row = find(t, slot, s);
    if (row && silent_after(t, row) >= s->time) return row;
    if (drop_silent_rows(t, slot, s->time)) *news |= CHANGED;
    int count = 0;
    FOR_ROWS(other, t, slot) count++;
    if (count >= VARIANTS_MAX || (count && t->is_full)) {
        for (; *tables; tables++) {
            if (overflows_until(*tables, slot) < s->time) *news |= CHANGED;
            series_to_write(*tables, slot)->overflowed = s->time;
            if (*news) set_due(*tables, slot);
        }
        return NULL;
    }
    row = add_row(t, slot);
    row->variant = s->variant, row->kinship = s->kinship, row->pod = s->pod;
    restart(t, row, CLEAR, s->ts);
    row->until = INFINITY;
    add_due(t, row);
    return row;
}

// An edit of a pattern starts its count afresh, and the meter's `replaced` dates that edit. Until a window has
// passed, matches may be missing, so the count shows nothing by being below a threshold.
static bool is_too_low_to_tell(struct table *const *tables, int64_t slot, const struct sample *s) {
    const double edited = series_of(*tables, slot)->replaced;
    if (!edited || edited <= s->ts - (*tables)->rule.window_s) return false;
    while (*++tables) {
        const struct table *t = *tables;
        const struct rule *rule = t->overrides ? t->overrides + t->choices[slot] : &t->rule;
        if (rule->silent_for_s) continue;
        if ((rule->fires_sign < 0 && -s->value > rule->fires) || (rule->clears_sign < 0 && -s->value > rule->clears)) return true;
    }
    return false;
}

// Keeps a counter's start time for its sample, which comes next. A row that this opens must last until then.
static void note_start(struct table *const *tables, int64_t slot, struct sample s, int *news) {
    s.ts = larger(s.ts, s.time - (*tables)->rule.unknown_after_s);
    struct row *row = meter_row(tables, slot, &s, news);
    if (row) counter_of(row)->next_start = s.sent_ts;
}

// Whether a threshold lies between the least and the most that a rate may be.
static bool is_undecided(struct table *const *tables, int64_t slot, double least, double most) {
    while (*++tables) {
        const struct table *t = *tables;
        const struct rule *rule = t->overrides ? t->overrides + t->choices[slot] : &t->rule;
        if (rule->silent_for_s) continue;
        if ((rule->fires_sign * least > rule->fires) != (rule->fires_sign * most > rule->fires)) return true;
        if ((rule->clears_sign * least > rule->clears) != (rule->clears_sign * most > rule->clears)) return true;
    }
    return false;
}

// Gives a sample the value that the first of its signal's tables measures. False if it counts for nothing.
__attribute__((noinline)) static bool measure(struct table *const *tables, int64_t slot, struct sample *s, int mark, int *news) {
    const struct table *t = *tables;
    const uint32_t text = ORIGIN(s->variant) == PLAIN ? s->scrape_ms : 0;
    if ((t->rule.meter == PATTERN) != (text != 0)) return false;  // Its gateway had another policy.
    if (mark == MARK_GAP && !text) note_start(tables, slot, *s, news);
    if (mark || (!text && isnan(s->value))) return mark != MARK_GAP;
    if (s->ts + t->rule.unknown_after_s < s->time) return false;
    struct row *row = meter_row(tables, slot, s, news);
    if (!row) return false;
    if (text) s->scrape_ms = 0;
    const bool counts = text ? count_text(t, row, s->ts, text == NO_MATCH ? 0 : s->stamp * 0x9E3779B1u + text, &s->value)
                             : measure_rate(t, row, s->sent_ts, s->ts, s->time, discovered_of(s), &s->value);
    if (counts && text && is_too_low_to_tell(tables, slot, s)) {
        if (s->ts < row->heard) return false;
        s->value = NAN;
    }
    const struct past *past = past_of(row);
    if (counts && !text && past->doubt > 0 && is_undecided(tables, slot, s->value, s->value + past->doubt)) {
        if (s->ts < row->heard) return false;
        if (past->doubted == s->sent_ts) count_stranger(*tables, series_to_write(*tables, slot), s->time);
        s->value = NAN;
    }
    if (counts && s->ts >= row->heard) row->heard = s->ts, row->position[DEPTH - 1] = s->position;
    return counts;
}

// Marks the rows that need the labels which came with a sample. A rate's are kept from the start, since no
// gateway can tell which of its samples will be bad.
static int name_rows(struct table *const *tables, int64_t slot, const struct sample *s) {
    int news = END;
    for (; *tables; tables++) {
        const bool names_all = (*tables)->rule.meter || (*tables)->names_all;
        if (names_all) expand(*tables, slot);
        struct row *row = names_all || (*tables)->owing[slot] ? find(*tables, slot, s) : NULL;
        if (row && !(row->flags & NAMED) && (names_all || row->flags & OWES)) row->flags |= NAMED, news = KEEP_LABELS;
    }
    return news;
}

// The walk

// The log time from this position on.
struct span {
    int64_t position;
    double time;
};

struct route {
    int32_t table, slot;  // The first table of the series' signal, and the slot of its subject.
};

struct cursor {
    struct table *const *tables;  // Those of each signal, and then a null.
    const struct route *routes;
    uint64_t series_count;
    const int64_t *positions;
    const uint64_t *series;
    const double *ts, *value;
    const int64_t *variants, *pods, *kinships, *targets;  // Each is null if it would be all zeros.
    const int32_t *watched;  // By a target's remainder: whether to stop at its `up`. See evidence/exporters.py.
    int64_t count;
    const struct span *spans;
    int64_t span_count;
    int64_t start, before;  // The sample at which this pass began, and the position to stop short of.
    int64_t next, span;  // The sample that it stopped at, or will go on from, and that sample's span.
};

static inline const struct route *route_of(const struct cursor *c, int64_t at) {
    return at < c->count && c->series[at] < c->series_count ? &c->routes[c->series[at]] : NULL;
}

// Runs a statement for each table `t` to which each `route` of a batch of samples leads.
#define FOR_TABLES(c, from, count)                                  \
    for (int64_t one = (from); one < (from) + (count); one++)       \
        if ((route = route_of(c, one)) && route->table >= 0)        \
            for (struct table *const *t = &c->tables[route->table]; *t; t++)

// Fetches a slot's first row in so many tables. Returns the table after those.
static inline struct table *const *prefetch_rows(struct table *const *t, int64_t slot, int tables) {
    for (; *t && tables--; t++) prefetch_row(*t, slot, (*t)->stride);
    return t;
}

// Fetches what a series' first sample needs. After a cold start, all samples are such.
static inline void prefetch_empty_slot(const struct table *t, int64_t slot) {
    __builtin_prefetch(&t->due[slot]), __builtin_prefetch(&t->record_of[slot]);
}

// In a big fleet a sample's route, its row's number and its row each miss the cache, and the TLB too. A prefetch
// waits for its page to be looked up, and those waits overlap only in a tight loop. So each of the three is begun
// for a whole batch, one batch before the next is. The rest of a row is fetched just in time.
HOT void prefetch(const struct cursor *c, int64_t at) {
    const struct route *route;
    if ((at - c->start) % BATCH == 0) {
        const void *columns[] = {c->series, c->positions, c->ts, c->value, c->variants, c->pods, c->kinships};
        for (unsigned column = 0; column < sizeof columns / sizeof *columns; column++)
            for (int64_t one = at + 4 * BATCH; columns[column] && one < at + 5 * BATCH && one < c->count; one += 8)
                __builtin_prefetch((const int64_t *)columns[column] + one);
        // A pass has no batches before it to build on: its series were only just resolved.
        const int64_t ahead = at > c->start ? BATCH : 0, more = BATCH - ahead;
        for (int64_t one = at + 3 * ahead; one < at + 4 * BATCH; one++) __builtin_prefetch(route_of(c, one));
        FOR_TABLES(c, at + 2 * ahead, BATCH + 2 * more) __builtin_prefetch(&(*t)->first[route->slot]);
        FOR_TABLES(c, at + ahead, BATCH + more) {
            if ((*t)->first[route->slot]) prefetch_row(*t, route->slot, 1);
            else prefetch_empty_slot(*t, route->slot);
        }
    }
    if ((route = route_of(c, at + ROWS_AHEAD)) && route->table >= 0) prefetch_rows(&c->tables[route->table], route->slot, TABLES_AHEAD);
}

// Files the cursor's sample in each table of its signal, or in none if one has no room.
HOT int take_routed(const struct cursor *c, const struct route *route, int64_t marked, int64_t pod, int64_t known, int64_t target) {
    const int64_t at = c->next, position = c->positions[at];
    const int mark = marked >> MARK_SHIFT & 3;
    const double time = c->spans[c->span].time, sent_ts = c->ts[at];
    const int64_t variant = marked & (((int64_t)1 << MARK_SHIFT) - 1);
    struct sample sample = {
        .position = position, .variant = variant, .pod = pod == NO_INSTANCE ? 0 : pod, .stamp = hash_of(sent_ts),
        .sent_ts = sent_ts, .value = c->value[at], .ts = sent_ts < time && !is_alert(variant) ? sent_ts : time,
        .time = time, .by_host = pod == NO_INSTANCE, .kinship = known, .scrape_ms = known >> SCRAPE_SHIFT & SCRAPE_MS_MAX,
        .target = target & ~IS_UP,
    };
    int news = END;
    struct table *const *tables = &c->tables[route->table];
    struct table *const *end = tables;
    for (; *end; end++) {
        if (!has_room(*end)) return NO_ROOM;
        before_write(*end, route->slot);
    }
    // A gateway may lag behind an edit of the signal, and a counter must never be read as a level.
    const bool is_metered = (*tables)->rule.meter;
    if (is_metered != (known >> METERED_SHIFT & 1)) return END;
    const bool counts = !is_metered || measure(tables, route->slot, &sample, mark, &news);
    for (struct table *const *t = tables + is_metered; counts && *t; t++) {
        if (end - t > TABLES_AHEAD) prefetch_rows(t + TABLES_AHEAD, route->slot, 1);
        if ((*t)->rule.silent_for_s) {
            news |= take_sign_of_life(*t, route->slot, &sample, mark);
            continue;
        }
        const bool is_answer = sample.scrape_ms && ORIGIN(variant) == PLAIN;
        struct calm_row *calm = calm_row_of(*t, route->slot);
        if (calm && !mark && !is_answer && take_calmly(*t, calm, &sample)) continue;
        expand(*t, route->slot);
        struct row *row = find(*t, route->slot, &sample);
        if (is_answer) news |= take_answer(*t, route->slot, row, sample);
        else if (mark || !row || !take_routine(*t, row, &sample)) news |= take(*t, route->slot, row, sample, mark);
        if (!is_answer) shrink(*t, route->slot);
    }
    if (known >> LABELLED_SHIFT & 1) news |= name_rows(tables, route->slot, &sample);
    return news;
}

// Returns why it stopped, with `next` at the sample in question.
int64_t fold(struct cursor *c) {
    for (; c->next < c->count && c->positions[c->next] < c->before; c->next++) {
        const int64_t at = c->next, position = c->positions[at], marked = c->variants ? c->variants[at] : 0;
        const int mark = marked >> MARK_SHIFT & 3;
        while (c->span + 1 < c->span_count && c->spans[c->span + 1].position <= position) c->span++;
        prefetch(c, at);
        const struct route *route = route_of(c, at);
        if (!route) return UNKNOWN_SERIES;
        const int64_t target = c->targets ? c->targets[at] : 0;
        const int scraped = target & IS_UP && c->watched[target & (WATCHED_PLACES - 1)] ? SCRAPED : END;
        if (route->table == STATED || (route->table == IGNORED && (mark == MARK_EARLY || marked == EARLY))) return STATEMENT | scraped;
        if (route->table == DEPARTED && !mark) return LATECOMER | scraped;
        if (route->table < 0 && scraped) return scraped;
        if (route->table < 0) continue;

        const int64_t pod = c->pods ? c->pods[at] : 0, known = c->kinships ? c->kinships[at] : 0;
        // Both calls do the same. For plain events the compiler leaves out all that is about labels and pods.
        const int news = marked | pod | known ? take_routed(c, route, marked, pod, known, target) : take_routed(c, route, 0, 0, 0, 0);
        if (news || scraped) return news == NO_ROOM ? news : news | scraped;
    }
    return END;
}
