// Reads the little MessagePack that frames are made of. A read that fails spoils the reader, and later ones give 0.

#pragma once

#include <stdbool.h>
#include <stdint.h>
#include <string.h>

enum { NIL = 0xc0 };

struct reader {
    const uint8_t *at, *end;
    bool has_failed;
};

static inline uint64_t spoil(struct reader *r) {
    r->at = r->end, r->has_failed = true;
    return 0;
}

// Passes over so many bytes, and returns their number.
static inline uint64_t pass_over(struct reader *r, uint64_t size) {
    if (size > (uint64_t)(r->end - r->at)) return spoil(r);
    r->at += size;
    return size;
}

static inline uint64_t big_endian(struct reader *r, uint64_t size) {
    uint64_t number = 0;
    for (size = pass_over(r, size); size; size--) number = number << 8 | *(r->at - size);
    return number;
}

static inline bool is_nil(const struct reader *r) { return r->at < r->end && *r->at == NIL; }

// Returns the number of items that follow.
static inline uint64_t read_array(struct reader *r) {
    const uint8_t tag = big_endian(r, 1);
    if ((tag & 0xf0) == 0x90) return tag & 0x0f;
    return tag == 0xdc || tag == 0xdd ? big_endian(r, 2 << (tag - 0xdc)) : spoil(r);
}

static inline int64_t read_integer(struct reader *r) {
    const uint8_t tag = big_endian(r, 1);
    if (tag < 0x80 || tag >= 0xe0) return (int8_t)tag;
    if (tag < 0xcc || tag > 0xd3) return spoil(r);
    const int size = 1 << (tag & 3), spare = tag < 0xd0 ? 0 : 64 - 8 * size;
    return (int64_t)(big_endian(r, size) << spare) >> spare;
}

static inline double read_double(struct reader *r) {
    if (r->at == r->end || *r->at != 0xcb) return read_integer(r);
    r->at++;
    double number;
    memcpy(&number, &(uint64_t){big_endian(r, 8)}, 8);
    return number;
}

// Returns their size. They end where the reader then stands.
static inline uint64_t read_bytes(struct reader *r) {
    const uint8_t tag = big_endian(r, 1);
    return tag >= 0xc4 && tag <= 0xc6 ? pass_over(r, big_endian(r, 1 << (tag - 0xc4))) : spoil(r);
}

// Passes over values, with all that they hold. Frames have no extension types.
static inline void skip_values(struct reader *r, uint64_t count) {
    for (; count && !r->has_failed; count--) {
        const uint8_t tag = big_endian(r, 1);
        if ((tag & 0xe0) == 0xa0) pass_over(r, tag & 0x1f);
        else if (tag == NIL || tag < 0x80 || tag >= 0xe0 || tag == 0xc2 || tag == 0xc3) continue;
        else if (tag < 0xa0) count += (tag & 0x0f) * (tag < 0x90 ? 2 : 1);
        else if (tag >= 0xdc) count += big_endian(r, 2 << (tag & 1)) * (tag >= 0xde ? 2 : 1);
        else if (tag >= 0xd9) pass_over(r, big_endian(r, 1 << (tag - 0xd9)));
        else if (tag >= 0xc4 && tag <= 0xc6) pass_over(r, big_endian(r, 1 << (tag - 0xc4)));
        else if (tag >= 0xca && tag <= 0xd3) pass_over(r, 1 << (tag & 3));
        else spoil(r);
    }
}
