// What `events.c` and `lines.c` share: the table of series, and the hash of a series' names.

#pragma once

#include <stdint.h>
#include <string.h>

typedef void *Object;

enum { TS, SIGNAL, SERVICE, HOST, TENANT, VALUE, TEXT, LABELS, INSTANCE, FIELDS };
enum { WORDED = 1, ODD = 2 };

typedef struct {
    Object (*list_item)(Object, intptr_t);
    int (*is_subtype)(Object, Object);
    const char *(*as_utf8)(Object, intptr_t *);
    double (*as_double)(Object);
    Object (*error_occurred)(void);
    void (*clear_error)(void);
    Object none, event_type;
    intptr_t word_of_type, word_of[FIELDS];
    uint64_t key[2];
} Python;

// An open table with linear probing, never full. An empty slot has the number 0.
typedef struct {
    uint64_t hash, number;
} Slot;

static inline Slot *slot_for(Slot *slots, uint64_t mask, uint64_t hash) {
    uint64_t at = hash & mask;
    while (slots[at].number && slots[at].hash != hash) at = (at + 1) & mask;
    return &slots[at];
}

// The two halves of a keyed product, folded together.
static inline uint64_t mix(const Python *py, uint64_t a, uint64_t b) {
    __uint128_t product = (__uint128_t)(a ^ py->key[0]) * (b ^ py->key[1]);
    return (uint64_t)product ^ (uint64_t)(product >> 64);
}

// Takes a name in by words, the last of which may overlap the one before. Its length tells the cases apart.
static inline uint64_t hash_name(const Python *py, uint64_t hash, const char *name, intptr_t size) {
    uint64_t word = 0;
    hash = mix(py, hash, (uint64_t)size);
    if (size >= 8) {
        for (intptr_t at = 0; at + 8 < size; at += 8) {
            memcpy(&word, name + at, 8);
            hash = mix(py, hash, word);
        }
        memcpy(&word, name + size - 8, 8);
    } else if (size >= 4) {
        memcpy(&word, name, 4);
        memcpy((char *)&word + 4, name + size - 4, 4);
    } else {
        for (intptr_t at = 0; at < size; at++) word = word << 8 | (uint8_t)name[at];
    }
    return mix(py, hash, word);
}
