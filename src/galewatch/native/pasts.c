// Writes the traces of rows, and packs what the tables know of an instance that leaves. See native/parting.py.

#include "msgpack.h"
#include "packing.h"
#include "table.h"

// A `Trace` of evidence/deploys/traces.py.
struct past {
    double heard, interval_s, fired_ts, born;
    int64_t pod, variant;
    bool has_ended, is_alert, by_host;
    int count;
    struct stretch trace[STRETCHES + DEPTH];  // So many, the oldest first.
};

enum { DROPPED = -1 };  // In place of a pod.

static void put_past(struct writer *w, const struct past *past) {
    put_array(w, 10), put_array(w, past->count);
    for (const struct stretch *one = past->trace; one < past->trace + past->count; one++) {
        put_array(w, 7), put_float(w, one->first), put_float(w, one->last), put_int(w, one->position);
        put_float(w, one->gap_s), put_int(w, one->count), put_int(w, one->leads), put_int(w, one->state);
    }
    put_float(w, past->heard), put_int(w, past->pod), put_float(w, past->interval_s), put_bool(w, past->has_ended);
    put_float(w, past->fired_ts), put_bool(w, past->is_alert), put_int(w, past->variant);
    put_float(w, past->born), put_bool(w, past->by_host);
}

static void read_past(const struct table *t, const struct row *row, struct past *out) {
    struct stretch trace[STRETCHES + DEPTH] = {0};  // The newest first, with empty places anywhere.
    struct machine m = row->base;
    if (t->trace_at) memcpy(trace + DEPTH, trace_of(t, row), STRETCHES * sizeof *trace);
    for (int place = 0; place < DEPTH && ORIGIN(row->variant) != ALERT; place++) {
        take_place(&m, t, row, place);
        const double ts = BUFFER_TS(t, row)[place];
        if (ts > -INFINITY && !isnan(row->value[place])) trace[DEPTH - 1 - place] = stretch_of(&m, ts, row->position[place]);
    }
    if (row->heard == -INFINITY && m.stands_in)  // It fires in the place of an instance that left.
        trace[0] = (struct stretch){row->born, row->born, m.proof_last, 0, t->rule.samples, FIRING, FIRING};
    out->count = 0;
    for (int place = STRETCHES + DEPTH - 1; place >= 0; place--)
        if (trace[place].count) out->trace[out->count++] = trace[place];
    out->pod = row->pod, out->is_alert = ORIGIN(row->variant) == ALERT;
    out->has_ended = row->flags & ENDED, out->variant = row->variant, out->by_host = row->flags & BY_HOST;
    out->heard = out->is_alert ? -INFINITY : row->heard;
    out->fired_ts = is_uncleared(&m) ? m.fired_ts : INFINITY;
    out->interval_s = longest_gap(BUFFER_TS(t, row) + DEPTH - 1);
    out->born = row->born;
}

static void put_trace(struct writer *w, const struct table *t, const struct row *row) {
    struct past past;
    read_past(t, row, &past), put_past(w, &past);
}

static bool has_parting(const struct series *series) { return series->sampled > 0 && series->parting.count; }

// Of the rows that silence has ended, only the very last stretch is known.
static struct past past_of_parting(struct stretch last) {
    const struct stretch earlier = {
        .first = -INFINITY, .last = nextafter(last.first, 0), .count = 1, .leads = MIXED, .state = FORGOTTEN,
    };
    return (struct past){
        .heard = last.last, .interval_s = last.gap_s, .fired_ts = INFINITY, .born = -INFINITY, .pod = DROPPED,
        .has_ended = true, .count = 2, .trace = {earlier, last},
    };
}

static void put_parting(struct writer *w, struct stretch last) {
    const struct past past = past_of_parting(last);
    put_past(w, &past);
}

// The trace of each of some rows that `copy_rows` gave.
int64_t read_pasts(const struct table *t, uint8_t *out, int64_t room, const char *rows, int64_t count) {
    struct writer w = {out, room, 0};
    put_array(&w, count);
    for (int64_t at = 0; at < count; at++) put_trace(&w, t, (const struct row *)(rows + at * t->stride));
    return w.size;
}

// For each series, its traces.
int64_t read_pasts_at(const struct table *t, uint8_t *out, int64_t room, const int64_t *slots, int64_t count) {
    struct writer w = {out, room, 0};
    put_array(&w, count);
    for (int64_t at = 0; at < count; at++) {
        const struct series *series = series_of(t, slots[at]);
        put_array(&w, count_rows(t, slots[at]) + has_parting(series));
        FOR_ROWS(row, t, slots[at]) put_trace(&w, t, row);
        if (has_parting(series)) put_parting(&w, series->parting);
    }
    return w.size;
}

// Copies of a series' rows that owe no reset and name no slot.
int64_t read_parted_rows(const struct table *t, uint8_t *out, int64_t room, int64_t slot) {
    const int64_t size = count_rows(t, slot) * t->stride;
    if (size > room) return size;
    copy_rows(t, &slot, 1, (char *)out);
    for (int64_t at = 0; at < size; at += t->stride) {
        struct row *row = (struct row *)(out + at);
        row->slot = row->base.resets_owed = 0;
    }
    return size;
}

// Instances that leave

struct parting {
    struct table *const *tables;  // All that have rows of instances.
    const struct plan *const *plans;  // Of their rows.
    const struct plan *record_plan;
    int64_t count, kept, judged;  // The first `kept` tables are packed, and rollbacks rest on the first `judged`.

    // What `pack_parting` found.
    double first_ts;  // Of the oldest sample, alerts aside.
    int64_t by_host, has_labels;  // Of any row in a judged table.
    int64_t is_calm;  // In all the tables.
};

// It comes before one table's packed record, if there is one, and its packed rows.
struct header {
    uint16_t rows : 15, has_record : 1;
};

static void note_first_sample(struct parting *p, const struct past *past) {
    for (int at = 0; at < past->count && at < 2 && !past->is_alert; at++)
        if (past->trace[at].first > -INFINITY) p->first_ts = smaller(p->first_ts, past->trace[at].first);
}

static uint8_t *pack_copy(const struct plan *plan, const void *record, uint8_t *out, bool is_row) {
    uint64_t words[plan->words + 1];
    memcpy(words, record, plan->words * sizeof *words), words[plan->words] = 0;
    if (is_row) words[0] = 0;  // It has `next` and `slot`.
    return pack_record(plan, words, out);
}

// Packs an instance's rows and records. Returns their size, or the room that they may need if that is more.
// It writes nothing for a slot that the tables lack.
int64_t pack_parting(struct parting *p, uint8_t *out, int64_t room, int64_t slot) {
    int64_t most = 0;
    p->is_calm = true;
    for (int64_t at = 0; at < p->count; at++) {
        if (slot < 0 || slot >= p->tables[at]->slots) return 0;
        p->is_calm &= is_calm(p->tables[at], slot);
    }
    for (int64_t at = 0; at < p->kept; at++) most += 2 * (sizeof(struct series) + count_rows(p->tables[at], slot) * p->tables[at]->stride);
    if (most > room) return most;
    uint8_t *end = out;
    p->first_ts = INFINITY, p->by_host = p->has_labels = false;
    for (int64_t at = 0; at < p->kept; at++) {
        const struct table *t = p->tables[at];
        const struct series *record = record_unless_blank(t, slot);
        const struct header header = {count_rows(t, slot), record != NULL};
        memcpy(end, &header, sizeof header), end += sizeof header;
        if (record) end = pack_copy(p->record_plan, record, end, false);
        struct past past;
        FOR_ROWS(row, t, slot) {
            end = pack_copy(p->plans[at], row, end, true);
            read_past(t, row, &past), note_first_sample(p, &past);
            if (at < p->judged) p->by_host |= past.by_host, p->has_labels |= past.variant != PLAIN;
        }
        if (record && has_parting(record)) past = past_of_parting(record->parting), note_first_sample(p, &past);
    }
    return end - out;
}

// Writes one table's traces and its rows as `read_parted_rows` gives them. Returns the end of what it read, or null.
static const uint8_t *put_parted(struct writer *w, const struct parting *p, int64_t at, const uint8_t *in, const uint8_t *end) {
    struct header header;
    if (end - in < (int64_t)sizeof header) return NULL;
    memcpy(&header, in, sizeof header), in += sizeof header;
    uint64_t record_words[sizeof(struct series) / sizeof(uint64_t) + 1] = {0}, words[p->plans[at]->words + 1];
    if (header.has_record && !(in = unpack_record(p->record_plan, in, end, record_words))) return NULL;
    struct series record;
    memcpy(&record, record_words, sizeof record);
    struct table alone = *p->tables[at];  // It has only this record, which is that of slot 0.
    alone.records = &record, alone.record_of = &(uint32_t){0};
    struct row *row = alone.copy;

    const uint8_t *const rows = in;
    put_array(w, 2), put_array(w, header.rows + has_parting(&record));
    for (int pass = 0; pass < 2; pass++) {
        in = rows;
        for (int left = header.rows; left; left--) {
            words[p->plans[at]->words] = 0;
            if (!(in = unpack_record(p->plans[at], in, end, words))) return NULL;
            memcpy(row, words, alone.stride), row->slot = 0;
            if (row->base.resets_owed > 2) return NULL;
            if (!pass) put_trace(w, &alone, row);
            else row->base.resets_owed = 0, put_raw(w, row, alone.stride);
        }
        if (pass) break;
        if (has_parting(&record)) put_parting(w, record.parting);
        put_bytes_header(w, header.rows * alone.stride);
    }
    return in;
}

// Writes a pair of traces and rows for each table that `pack_parting` packed. Writes nothing if the bytes do not fit.
int64_t read_parting(const struct parting *p, uint8_t *out, int64_t room, const uint8_t *packed, int64_t size) {
    struct writer w = {out, room, 0};
    const uint8_t *in = packed;
    put_array(&w, p->kept);
    for (int64_t at = 0; in && at < p->kept; at++) in = put_parted(&w, p, at, in, packed + size);
    return in == packed + size ? w.size : 0;
}
