// Writes MessagePack. msgspec makes Python's records from that several times as fast as Python code could.

#pragma once

#include <stdbool.h>
#include <stdint.h>
#include <string.h>

// `size` goes on counting past `room`, so the caller learns how much it needs.
struct writer {
    uint8_t *out;
    int64_t room, size;
};

// A tag, and then the lowest `bytes` of `bits`, the most significant first.
static inline void put(struct writer *w, uint8_t tag, uint64_t bits, int bytes) {
    if (w->size + 1 + bytes <= w->room) {
        w->out[w->size] = tag;
        const uint64_t swapped = __builtin_bswap64(bits);
        memcpy(w->out + w->size + 1, (const char *)&swapped + 8 - bytes, bytes);
    }
    w->size += 1 + bytes;
}

static inline void put_none(struct writer *w) { put(w, 0xc0, 0, 0); }

static inline void put_bool(struct writer *w, bool value) { put(w, 0xc2 + value, 0, 0); }

static inline void put_int(struct writer *w, int64_t value) {
    if (0 <= value && value < 128) put(w, value, 0, 0);
    else put(w, 0xd3, value, 8);
}

static inline void put_float(struct writer *w, double value) {
    uint64_t bits;
    memcpy(&bits, &value, sizeof bits);
    put(w, 0xcb, bits, 8);
}

// Of fewer than 32 characters.
static inline void put_word(struct writer *w, const char *word) {
    put(w, 0xa0 + strlen(word), 0, 0);
    while (*word) put(w, *word++, 0, 0);
}

// So many values must follow.
static inline void put_array(struct writer *w, int64_t count) {
    if (count < 16) put(w, 0x90 + count, 0, 0);
    else put(w, 0xdd, count, 4);
}

// So many bytes must follow, by `put_raw`.
static inline void put_bytes_header(struct writer *w, int64_t size) { put(w, 0xc6, size, 4); }

static inline void put_raw(struct writer *w, const void *bytes, int64_t size) {
    if (w->size + size <= w->room) memcpy(w->out + w->size, bytes, size);
    w->size += size;
}
