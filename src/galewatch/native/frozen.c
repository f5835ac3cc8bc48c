// A table as it was at one instant. native/frozen.py says how it is used.

#include "table.h"

enum { IN_TABLE = 0, UNWANTED = -1 };

// One slot's copy. Its record follows if that is not blank, and then its rows.
struct copy {
    int32_t has_record, rows;
};

struct frozen {
    int64_t slots;
    int64_t *places;  // By slot: where its copy lies in `copies`, or one of the two above.
    char *copies;
    int64_t used;
};

static const struct series *record_of(const struct table *t, int64_t slot) {
    static const struct series blank;
    return memcmp(&t->series[slot], &blank, sizeof blank) ? &t->series[slot] : NULL;
}

// Copies those of some slots that are still to be read from the table.
int64_t frozen_keep(const struct table *t, struct frozen *f, const int64_t *slots, int64_t count) {
    for (int64_t at = 0; at < count; at++) {
        const int64_t slot = slots[at];
        if (slot < 0 || slot >= f->slots || f->places[slot] != IN_TABLE) continue;
        const struct series *record = record_of(t, slot);
        struct copy *copy = (struct copy *)(f->copies + (f->places[slot] = f->used));
        *copy = (struct copy){record != NULL, 0}, f->used += sizeof *copy;
        if (record) memcpy(f->copies + f->used, record, sizeof *record), f->used += sizeof *record;
        FOR_ROWS(row, t, slot) memcpy(f->copies + f->used, row, t->stride), f->used += t->stride, copy->rows++;
    }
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
        else FOR_ROWS(row, t, slot) rows++;
    }
    return rows;
}

static char *put_row(const struct table *t, const void *row, int64_t name, char *out) {
    struct row *put = memcpy(out, row, t->stride);
    put->next = 0, put->slot = name;
    return out + t->stride;
}

// Writes out some slots, each under its number in `names`. Returns how many had a record.
int64_t frozen_take(
    const struct table *t, struct frozen *f, const int64_t *slots, int64_t count, const int64_t *names, char *rows,
    struct series *records, int64_t *remembered
) {
    int64_t found = 0;
    for (int64_t at = 0; at < count; at++) {
        const int64_t slot = slots[at];
        const struct series *record = NULL;
        if (f->places[slot] == IN_TABLE) {
            record = record_of(t, slot);
            FOR_ROWS(row, t, slot) rows = put_row(t, row, names[slot], rows);
        } else if (f->places[slot] != UNWANTED) {
            const struct copy *copy = (struct copy *)(f->copies + f->places[slot]);
            const char *next = (const char *)(copy + 1);
            if (copy->has_record) record = (const struct series *)next, next += sizeof *record;
            for (int row = 0; row < copy->rows; row++) rows = put_row(t, next + row * t->stride, names[slot], rows);
        }
        if (record) memcpy(&records[found], record, sizeof *record), remembered[found++] = names[slot];
        f->places[slot] = UNWANTED;
    }
    return found;
}

// Planes

enum { RECORDS_AT_ONCE = 64 };  // They fit in the first cache.

// Sets the bits in which some record differs from the first.
static void find_varying(const uint64_t *restrict records, int64_t count, int64_t words, uint64_t *restrict varying) {
    for (int64_t at = 1; at < count; at++)
        for (int64_t word = 0; word < words; word++) varying[word] |= records[at * words + word] ^ records[word];
}

// Writes the first record, and then a plane for each byte that varies. Returns how many bytes that took.
int64_t to_planes(const uint8_t *restrict records, int64_t count, int64_t size, uint64_t *varying, uint8_t *restrict out) {
    find_varying((const uint64_t *)records, count, size / 8, varying);
    memcpy(out, records, size);
    uint8_t *plane = out + size;
    for (int64_t start = 0; start < count; start += RECORDS_AT_ONCE) {
        const int64_t stop = start + RECORDS_AT_ONCE < count ? start + RECORDS_AT_ONCE : count;
        plane = out + size;
        for (int64_t byte = 0; byte < size; byte++) {
            if (!((const uint8_t *)varying)[byte]) continue;
            for (int64_t at = start; at < stop; at++) plane[at] = records[at * size + byte];
            plane += count;
        }
    }
    return plane - out;
}

// The reverse. `varying` has a byte for each of a record's.
int64_t from_planes(const uint8_t *restrict stored, int64_t count, int64_t size, const uint8_t *varying, uint8_t *restrict out) {
    for (int64_t start = 0; start < count; start += RECORDS_AT_ONCE) {
        const int64_t stop = start + RECORDS_AT_ONCE < count ? start + RECORDS_AT_ONCE : count;
        const uint8_t *plane = stored + size;
        for (int64_t at = start; at < stop; at++) memcpy(out + at * size, stored, size);
        for (int64_t byte = 0; byte < size; byte++) {
            if (!varying[byte]) continue;
            for (int64_t at = start; at < stop; at++) out[at * size + byte] = plane[at];
            plane += count;
        }
    }
    return 0;
}
