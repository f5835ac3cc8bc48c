// A column of texts by slot, which `texts.py` describes, and the index that finds a slot by its text.

#pragma once

#include <stdbool.h>
#include <stdint.h>
#include <string.h>

#include "msgpack_reader.h"

enum { ARENAS = 4, SIZE_BITS = 24, START_SHIFT = 26 };

// A span is where a text starts, the number of its arena, and its size. A blank slot's span is 0.
typedef struct {
    uint8_t *arenas[ARENAS];
    uint64_t *spans;
    int64_t slots, blank_is_nil;
    int64_t current, used;  // The arena that takes new texts, and how much of it has been written.
    int64_t room, live;     // How many bytes may be put before Python is asked, and how many the slots have.
} Texts;

// `start` is NULL for nil.
typedef struct {
    const uint8_t *start;
    int64_t size;
} Text;

static inline int64_t size_of_span(uint64_t span) { return span & ((1 << SIZE_BITS) - 1); }

static inline Text text_of_span(const Texts *texts, uint64_t span) {
    if (!span) return (Text){texts->blank_is_nil ? NULL : (const uint8_t *)"", 0};
    return (Text){texts->arenas[span >> SIZE_BITS & (ARENAS - 1)] + (span >> START_SHIFT), size_of_span(span)};
}

static inline Text text_at(const Texts *texts, int64_t slot) { return text_of_span(texts, texts->spans[slot]); }

static inline bool are_same(Text a, Text b) {
    return a.size == b.size && !a.start == !b.start && (!a.size || !memcmp(a.start, b.start, (size_t)a.size));
}

// Reads a string or nil.
static inline Text read_text(struct reader *r) {
    const uint8_t tag = big_endian(r, 1);
    if (tag == NIL) return (Text){NULL, 0};
    uint64_t size = (tag & 0xe0) == 0xa0         ? tag & 0x1fu
                    : tag >= 0xd9 && tag <= 0xdb ? big_endian(r, 1 << (tag - 0xd9))
                                                 : spoil(r);
    size = pass_over(r, size);
    return (Text){r->at - size, (int64_t)size};
}

// The caller has checked that there is room.
void put_text(Texts *texts, int64_t slot, Text text);

// Its key is drawn afresh in each process, so it must never be stored. Only the empty text has the hash 0.
uint64_t hash_text(Text text);

typedef struct SlotIndex SlotIndex;
int64_t index_find(const SlotIndex *index, const uint8_t *name, int64_t size);

typedef struct {
    const SlotIndex *index;
    Text name;
    int64_t *slot;  // It gets the name's slot, or -1.
} Search;

// It is quicker than one search after another, because their cache misses overlap.
void index_search(const Search *searches, int64_t count);
