// A table as it was at one instant. native/frozen.py says how it is used.

#include "packing.h"
#include "table.h"

enum { IN_TABLE = 0, UNWANTED = -1, PREFETCH = 6 };

// One slot's copy. Its record follows if that is not blank, and then its packed rows.
struct copy {
    uint16_t has_record, rows;
    uint32_t size;  // Of the rows.
};

struct frozen {
    struct frozen *next;  // Of the same table.
    const struct plan *plan;
    int64_t slots;
    const int64_t *names;  // By slot: the number under which it is stored.
    int64_t *places;  // By slot: where its copy lies in `copies`, or IN_TABLE or UNWANTED.
    uint8_t *copies;
    int64_t used;
    int64_t records_taken;  // By the last `frozen_take`.
};

int64_t freeze(struct table *t, struct frozen *f) { return f->next = t->frozen, t->frozen = f, 0; }

int64_t thaw(struct table *t, struct frozen *f) {
    struct frozen **link = &t->frozen;
    while (*link != f) link = &(*link)->next;
    return *link = f->next, 0;
}

static uint8_t *pack_rows(const struct table *t, const struct frozen *f, int64_t slot, uint8_t *out) {
    uint64_t words[f->plan->words + 1];
    FOR_ROWS(row, t, slot) {
        memcpy(words, row, t->stride);
        words[0] = (uint64_t)f->names[slot] << 32, words[f->plan->words] = 0;  // The first has `next` and `slot`.
        out = pack_record(f->plan, words, out);
    }
    return out;
}

void keep_for_captures(const struct table *t, int64_t slot) {
    for (struct frozen *f = t->frozen; f; f = f->next) {
        if (slot < 0 || slot >= f->slots || f->places[slot] != IN_TABLE) continue;
        const struct series *record = record_unless_blank(t, slot);
        struct copy *copy = (struct copy *)(f->copies + (f->places[slot] = f->used));
        uint8_t *rows = (uint8_t *)(copy + 1);
        if (record) memcpy(rows, record, sizeof *record), rows += sizeof *record;
        *copy = (struct copy){record != NULL, 0, pack_rows(t, f, slot, rows) - rows};
        copy->rows = count_rows(t, slot);
        f->used = (rows + copy->size - f->copies + 3) & ~3;
    }
}

int64_t frozen_keep(const struct table *t, const int64_t *slots, int64_t count) {
    for (int64_t at = 0; at < count; at++) keep_for_captures(t, slots[at]);
    return 0;
}

// How many rows some slots had, or -1 if one of them is not to be had.
int64_t frozen_count(const struct table *t, const struct frozen *f, const int64_t *slots, int64_t count) {
    int64_t rows = 0;
    for (int64_t at = 0; at < count; at++) {
        const int64_t slot = slots[at];
        if (slot < 0 || slot >= f->slots || f->places[slot] == UNWANTED) return -1;
        if (f->places[slot] != IN_TABLE) rows += ((struct copy *)(f->copies + f->places[slot]))->rows;
        else if (!t->further) rows += t->first[slot] != 0;
        else rows += count_rows(t, slot);
    }
    return rows;
}

// Writes out some slots' packed rows, and returns their size. `owners` gets the name of each that has a record.
int64_t frozen_take(
    const struct table *t, struct frozen *f, const int64_t *slots, int64_t count, uint8_t *rows, struct series *records,
    int64_t *owners
) {
    uint8_t *end = rows;
    f->records_taken = 0;
    for (int64_t at = 0; at < count; at++) {
        const int64_t slot = slots[at], soon = slots[at + PREFETCH < count ? at + PREFETCH : at];
        if (f->places[soon] == IN_TABLE) prefetch_row(t, soon, t->stride);
        const void *record = NULL;
        if (f->places[slot] == IN_TABLE) {
            record = record_unless_blank(t, slot), end = pack_rows(t, f, slot, end);
        } else if (f->places[slot] != UNWANTED) {
            const struct copy *copy = (struct copy *)(f->copies + f->places[slot]);
            if (copy->has_record) record = copy + 1;
            memcpy(end, (const char *)(copy + 1) + copy->has_record * sizeof *records, copy->size), end += copy->size;
        }
        if (record) memcpy(&records[f->records_taken], record, sizeof *records), owners[f->records_taken++] = f->names[slot];
        f->places[slot] = UNWANTED;
    }
    return end - rows;
}
