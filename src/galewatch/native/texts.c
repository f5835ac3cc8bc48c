// Copies texts into and out of a packed column. See `texts.py`.

#include "texts.h"

enum { NO_SUCH_SLOT = -1, MALFORMED = -2 };

static uint64_t hash_key[2];

int64_t texts_set_hash_key(uint64_t first, uint64_t second) {
    hash_key[0] = first, hash_key[1] = second;
    return 0;
}

static uint64_t mix(uint64_t a, uint64_t b) {
    __uint128_t product = (__uint128_t)(a ^ hash_key[0]) * (b ^ hash_key[1]);
    return (uint64_t)product ^ (uint64_t)(product >> 64);
}

uint64_t hash_text(Text text) {
    if (!text.size) return 0;
    uint64_t hash = mix(0, (uint64_t)text.size), word;
    for (; text.size >= 8; text.start += 8, text.size -= 8) {
        memcpy(&word, text.start, 8);
        hash = mix(hash, word);
    }
    for (word = 0; text.size; text.size--) word = word << 8 | *text.start++;
    return mix(hash, word) | 1;
}

int64_t texts_hash_one(const uint8_t *text, int64_t size) { return (int64_t)hash_text((Text){text, size}); }

int64_t texts_hash(const Texts *texts, const uint64_t *spans, int64_t count, uint64_t *hashes) {
    for (int64_t at = 0; at < count; at++) hashes[at] = hash_text(text_of_span(texts, spans[at]));
    return 0;
}

int64_t texts_reader(const void *texts, int64_t slot, Text *text) {
    *text = text_at(texts, slot);
    return 0;
}

static uint64_t append(Texts *texts, Text text) {
    uint64_t span = (uint64_t)texts->used << START_SHIFT | (uint64_t)texts->current << SIZE_BITS | (uint64_t)text.size;
    if (text.size) memcpy(texts->arenas[texts->current] + texts->used, text.start, (size_t)text.size);
    texts->used += text.size;
    return span;
}

void put_text(Texts *texts, int64_t slot, Text text) {
    uint64_t span = text.start && (text.size || texts->blank_is_nil) ? append(texts, text) : 0;
    texts->room -= text.size;
    texts->live += text.size - size_of_span(texts->spans[slot]);
    if (texts->spans[slot] != span) texts->spans[slot] = span;  // A page that is never written takes no memory.
}

// Returns 0, or else how many bytes of room it needs first.
int64_t texts_put(Texts *texts, int64_t slot, const uint8_t *text, int64_t size) {
    if (slot < 0 || slot >= texts->slots) return NO_SUCH_SLOT;
    if (size >> SIZE_BITS) return MALFORMED;
    if (text && size >= texts->room) return size + 1;
    put_text(texts, slot, (Text){text, size});
    return 0;
}

// Returns the number of items in an array of MessagePack.
int64_t texts_count(const uint8_t *encoded, int64_t length) {
    struct reader r = {encoded, encoded + length, false};
    int64_t count = (int64_t)read_array(&r);
    return r.has_failed || count > length ? MALFORMED : count;
}

// Puts the items of an array of MessagePack into consecutive slots. There must be room for `length` bytes.
int64_t texts_put_all(Texts *texts, int64_t first, const uint8_t *encoded, int64_t length) {
    struct reader r = {encoded, encoded + length, false};
    int64_t end = first + (int64_t)read_array(&r);
    if (first < 0 || end > texts->slots) return NO_SUCH_SLOT;
    for (int64_t slot = first; slot < end && !r.has_failed; slot++) {
        Text text = read_text(&r);
        if (text.size >> SIZE_BITS || !(text.start || texts->blank_is_nil)) return MALFORMED;
        put_text(texts, slot, text);
    }
    return r.has_failed ? MALFORMED : 0;
}

int64_t texts_clear(Texts *texts, const int64_t *slots, int64_t count) {
    for (int64_t at = 0; at < count; at++) {
        if (slots[at] < 0 || slots[at] >= texts->slots) return NO_SUCH_SLOT;
        put_text(texts, slots[at], (Text){NULL, 0});
    }
    return 0;
}

// Copies these slots' texts to the current arena, unless they are there already.
int64_t texts_sweep(Texts *texts, int64_t first, int64_t end) {
    for (uint64_t *span = texts->spans + first; span < texts->spans + end; span++)
        if (*span && (int64_t)(*span >> SIZE_BITS & (ARENAS - 1)) != texts->current)
            *span = append(texts, text_of_span(texts, *span));
    return 0;
}

static int64_t header_size(int64_t size) { return size < 32 ? 1 : size < 256 ? 2 : size < 65536 ? 3 : 5; }

static uint8_t *write_big_endian(uint8_t *out, uint64_t number, int64_t size) {
    while (size--) *out++ = (uint8_t)(number >> 8 * size);
    return out;
}

int64_t texts_encoded_size(const uint64_t *spans, int64_t count) {
    int64_t size = 5;
    for (int64_t at = 0; at < count; at++) size += header_size(size_of_span(spans[at])) + size_of_span(spans[at]);
    return size;
}

// Writes the texts of these spans as an array of MessagePack.
int64_t texts_encode(const Texts *texts, const uint64_t *spans, int64_t count, uint8_t *out) {
    *out++ = 0xdd;
    out = write_big_endian(out, (uint64_t)count, 4);
    for (int64_t at = 0; at < count; at++) {
        if (at + 16 < count) __builtin_prefetch(text_of_span(texts, spans[at + 16]).start);
        Text text = text_of_span(texts, spans[at]);
        int64_t header = header_size(text.size);
        *out++ = (uint8_t)(!text.start ? NIL : header == 1 ? 0xa0 | text.size : header == 5 ? 0xdb : 0xd7 + header);
        out = write_big_endian(out, (uint64_t)text.size, header - 1);
        if (text.size) memcpy(out, text.start, (size_t)text.size);
        out += text.size;
    }
    return 0;
}

// Returns the first of these spans' places that has the text, or NO_SUCH_SLOT.
int64_t texts_search(const Texts *texts, const uint8_t *text, int64_t size) {
    for (int64_t slot = 0; slot < texts->slots; slot++)
        if (size_of_span(texts->spans[slot]) == size && are_same(text_at(texts, slot), (Text){text, size})) return slot;
    return NO_SUCH_SLOT;
}
