// Turns rows into their calm form and back. calm.h describes that form, and `take_calmly` in fold.c files samples in it.

#include <stddef.h>

#include "packing.h"
#include "table.h"

_Static_assert(sizeof(struct calm_row) == 128 && sizeof(struct chunk) == 64, "table_memory.py makes pools of such items");

enum { REST_BYTES_MAX = 10 * CALM_WORDS_MAX };

static uint32_t take_item(struct pool *pool, int64_t size) {
    const uint32_t number = pool->free ? pool->free : pool->used++;
    if (pool->free) pool->free = *(uint32_t *)(pool->items + number * size);
    pool->held++;
    return number;
}

static void free_item(struct pool *pool, int64_t size, uint32_t number) {
    *(uint32_t *)(pool->items + number * size) = pool->free, pool->free = number, pool->held--;
}

static struct chunk *chunk_at(const struct table *t, uint32_t number) { return (struct chunk *)t->chunks.items + number; }

static inline uint16_t counted_on(uint16_t count, uint16_t more) { return count + more < UINT16_MAX ? count + more : UINT16_MAX; }

// Writes all that a calm row says by itself over a row that has only the rest.
static void lay_samples(const struct table *t, const struct calm_row *calm, struct row *row) {
    list_dates(calm, row->ts);
    const double *ts = row->ts + DEPTH;
    int64_t position = calm->position;
    for (int place = DEPTH - 1; place >= 0; place--) {
        const bool is_there = ts[place] > -INFINITY;
        row->value[place] = calm->value[place], row->position[place] = is_there ? position : 0;
        row->sent_ts[place] = is_there ? ts[place] : 0, row->stamp[place] = is_there ? hash_of(ts[place]) : 0;
        position -= calm->position_steps[DEPTH - 1 - place];
    }
    row->variant = calm->variant, row->kinship = calm->kinship, row->heard = calm->heard;
    row->pod = 0, row->anchor = fingerprint_of(row->stamp[DEPTH - 1], row->value[DEPTH - 1]);

    struct machine *base = &row->base;
    struct stretch *trace = trace_of(t, row);
    const bool has_a_run = ts[-1] > -INFINITY;
    base->last_position = has_a_run ? position : 0;
    if (trace) trace->last = has_a_run ? ts[-1] : 0;
    if (!calm->taken) return;
    base->count = counted_on(base->count, calm->taken);
    base->longest_gap_s = calm->is_timed ? larger(base->longest_gap_s, calm->longest_gap_s) : 0;
    if (base->leads == CLEAR && base->count >= t->rule.samples) base->dated = ts[-t->rule.samples];
    if (trace) trace->count = counted_on(trace->count, calm->taken), trace->gap_s = larger(trace->gap_s, calm->longest_gap_s);
}

// Writes the rest of a row that has no chunks.
static void lay_blank_rest(const struct table *t, const struct calm_row *calm, struct row *row) {
    memset(row, 0, t->stride);
    row->toward = NEITHER, row->flags = calm->by_host ? GUESSED | BY_HOST : GUESSED, row->born = row->resumed = calm->born;
    row->base = new_machine(CLEAR, calm->born), row->base.discovered_s = calm->discovered_s;
    if (t->overrides) *choice_of(t, row) = calm->choice;
    if (!calm->taken) return;
    row->base.leads = healthy_lead(rule_of(t, row)), row->base.first_ts = calm->born, row->base.first_position = calm->link;
    if (t->trace_at) *trace_of(t, row) = (struct stretch){.first = calm->born, .position = calm->link, .leads = row->base.leads};
}

static void unpack_rest(const struct table *t, const struct calm_row *calm, struct row *row) {
    uint8_t packed[REST_BYTES_MAX + 2 * CHUNK_BYTES], *end = packed;
    for (uint32_t number = calm->link; number; number = chunk_at(t, number)->next, end += CHUNK_BYTES)
        memcpy(end, chunk_at(t, number)->bytes, CHUNK_BYTES);
    uint64_t words[CALM_WORDS_MAX + 1];
    memset(words, 0, t->stride + sizeof *words);
    unpack_record(t->rest_plan, packed, end, words);
    memcpy(row, words, t->stride);
}

// Returns the first chunk, or 0 if there may be too few left.
static uint32_t pack_rest(struct table *t, const struct row *row) {
    if (t->chunks.used + REST_BYTES_MAX / CHUNK_BYTES + 1 > t->chunks.capacity) return 0;
    uint64_t words[CALM_WORDS_MAX + 1];
    uint8_t packed[REST_BYTES_MAX + CHUNK_BYTES];
    memcpy(words, row, t->stride), words[t->stride / sizeof *words] = 0;
    const uint8_t *end = pack_record(t->rest_plan, words, packed);
    uint32_t first = 0, *link = &first;
    for (const uint8_t *from = packed; from < end; from += CHUNK_BYTES) {
        struct chunk *chunk = chunk_at(t, *link = take_item(&t->chunks, sizeof *chunk));
        memcpy(chunk->bytes, from, CHUNK_BYTES), *(link = &chunk->next) = 0;
    }
    return first;
}

struct row *copy_calm_row(const struct table *t, int64_t slot, struct row *row) {
    const struct calm_row *calm = calm_row_of(t, slot);
    if (calm->has_chunks) unpack_rest(t, calm, row);
    else lay_blank_rest(t, calm, row);
    lay_samples(t, calm, row);
    row->next = 0, row->slot = slot;
    return row;
}

void drop_calm_row(struct table *t, int64_t slot) {
    const struct calm_row *calm = calm_row_of(t, slot);
    for (uint32_t number = calm->has_chunks ? calm->link : 0, next; number; number = next)
        next = chunk_at(t, number)->next, free_item(&t->chunks, sizeof(struct chunk), number);
    free_item(&t->calm_rows, sizeof *calm, t->first[slot] & ~CALM_MARK);
    t->first[slot] = 0, t->held--;
}

void expand_calm_row(struct table *t, int64_t slot) {
    const uint32_t number = take_row_number(t);
    copy_calm_row(t, slot, row_at(t, number));
    drop_calm_row(t, slot);
    t->first[slot] = number;
}

// Whether a healthy sample could do no more to this row than `take_calmly` does.
static bool is_at_rest(const struct table *t, const struct row *row) {
    const struct machine *base = &row->base;
    const int healthy = healthy_lead(rule_of(t, row));
    const bool is_full = BUFFER_TS(t, row)[0] > -INFINITY, has_a_run = BUFFER_TS(t, row)[-1] > -INFINITY;
    if (has_a_run ? !base->count || base->leads != healthy : base->count) return false;
    for (int place = 0; place < DEPTH; place++)
        if (BUFFER_TS(t, row)[place] > -INFINITY && !is_healthy(rule_of(t, row), row->value[place])) return false;
    if (is_full ? row->flags & ~(GUESSED | BY_HOST | NAMED) : (row->flags & ~BY_HOST) != GUESSED || row->born > row->heard) return false;
    if (row->pod || ORIGIN(row->variant) == ALERT || row->toward != NEITHER || row->ahead_from || !(row->heard > 0)) return false;
    if (base->state != CLEAR || is_uncleared(base) || base->resets_owed || base->stands_in || base->window) return false;
    const struct stretch *trace = trace_of(t, row);
    if (trace && has_a_run && (!trace->count || trace->leads != healthy || trace->state != CLEAR)) return false;
    return base->first_position <= base->last_position && !base->lag.least_s && !scrapes_of(t, row).failed_to;
}

// Returns false if a step is too long, or leads backwards or nowhere.
static bool take_steps(const struct row *row, struct calm_row *calm) {
    const double *newest = row->ts + CALM_DATES - 1;
    for (int back = 0; back < CALM_DATES - 1 && newest[-back - 1] > -INFINITY; back++) {
        const uint64_t step = (uint64_t)bits_of(newest[-back]) - (uint64_t)bits_of(newest[-back - 1]);
        if (!is_a_step(step)) return false;
        calm->ts_steps[back] = step;
        if (back >= DEPTH) continue;
        const int place = DEPTH - 1 - back;
        const uint64_t position_step = row->position[place] - (place ? row->position[place - 1] : row->base.last_position);
        if (!is_a_step(position_step)) return false;
        calm->position_steps[back] = position_step;
    }
    return true;
}

// Tries the form with no chunks. `copy` is room for a row.
static bool fits_without_chunks(const struct table *t, const struct row *row, struct calm_row *calm, struct row *copy) {
    const struct stretch *trace = trace_of(t, row);
    if (row->base.count && row->base.first_ts != row->born) return false;
    int oldest = 0;
    while (oldest < DEPTH - 1 && !row->position[oldest]) oldest++;
    calm->born = row->born, calm->link = row->base.count ? row->base.first_position : row->position[oldest];
    calm->taken = row->base.count, calm->longest_gap_s = trace ? trace->gap_s : row->base.longest_gap_s;
    if (!calm->taken && (BUFFER_TS(t, row)[oldest] != row->born || (int64_t)calm->link != row->position[oldest])) return false;
    lay_blank_rest(t, calm, copy), lay_samples(t, calm, copy);
    copy->slot = row->slot;
    return are_same(row, copy, t->stride);
}

void shrink_row(struct table *t, int64_t slot) {
    const uint32_t number = t->first[slot];
    struct row *row = row_at(t, number), *copy = t->copy;
    if (!is_at_rest(t, row)) return;
    struct calm_row calm = {
        .heard = row->heard, .position = row->position[DEPTH - 1], .variant = row->variant, .kinship = row->kinship,
        .discovered_s = row->base.discovered_s, .by_host = !!(row->flags & BY_HOST), .choice = t->overrides ? *choice_of(t, row) : 0,
    };
    if (!take_steps(row, &calm)) return;
    memcpy(calm.value, row->value, sizeof calm.value);
    calm.is_timed = healthy_span_s(&calm, rule_of(t, row)) != 0;
    if (!fits_without_chunks(t, row, &calm, copy)) {
        calm.taken = 0, calm.longest_gap_s = 0, calm.target = scrapes_of(t, row).target, calm.has_chunks = true;
        lay_samples(t, &calm, memcpy(copy, row, t->stride));
        if (!are_same(row, copy, t->stride) || !(calm.link = pack_rest(t, row))) return;
    }
    t->first[slot] = CALM_MARK | take_item(&t->calm_rows, sizeof calm);
    *calm_row_of(t, slot) = calm, t->held++;
    free_row(t, number);
}

int64_t expand_slots(struct table *t, const int64_t *slots, int64_t count) {
    for (int64_t at = 0; at < count; at++) expand(t, slots[at]);
    return 0;
}

// Moves the full rows to the start of other memory, which is all zeros and has as much room.
int64_t move_full_rows(struct table *t, char *rows) {
    int64_t used = 1;
    for (int64_t slot = 0; slot < t->slots; slot++) {
        if (calm_row_of(t, slot)) continue;
        for (uint32_t *link = &t->first[slot]; *link;) {
            struct row *moved = memcpy(rows + used * t->stride, row_at(t, *link), t->stride);
            *link = used++, link = &moved->next;
        }
    }
    t->rows = rows, t->used = used < 2 ? 2 : used, t->free = used < 2, t->last_found = 0;  // It has been used.
    return 0;
}
