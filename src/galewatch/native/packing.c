// See packing.h. The machine is little-endian.

#include "packing.h"

#include "machine.h"

enum { SUM, STAMPS, ANCHOR, HIGH_HALF, DECIMAL };  // The kinds of guess.

#define DECIMAL_SCALE 1e4
#define CODE_LIMIT ((uint64_t)1 << 56)

static inline double as_double(uint64_t word) {
    double number;
    return memcpy(&number, &word, sizeof number), number;
}

static inline uint64_t as_word(double number) {
    uint64_t word;
    return memcpy(&word, &number, sizeof word), word;
}

static inline uint64_t zigzag(uint64_t number) { return number << 1 ^ -(number >> 63); }
static inline uint64_t unzigzag(uint64_t code) { return code >> 1 ^ -(code & 1); }
static inline uint64_t swap_halves(uint64_t word) { return word << 32 | word >> 32; }

static inline uint64_t guessed(const struct guess *g, const uint64_t *words) {
    if (__builtin_expect(g->kind == SUM, 1)) return words[g->a] + words[g->b] - words[g->c] + g->constant;
    const uint32_t stamp = hash_of(as_double(words[g->a]));
    if (g->kind == STAMPS) return stamp | (uint64_t)hash_of(as_double(words[g->b])) << 32;
    return (uint64_t)fingerprint_of(stamp, as_double(words[g->b])) << 32;
}

static inline uint64_t word_of(const struct guess *g, const uint64_t *words, uint64_t code) {
    if (g->kind < HIGH_HALF) return guessed(g, words) + unzigzag(code);
    return g->kind == HIGH_HALF ? swap_halves(code) : as_word((int64_t)unzigzag(code) / DECIMAL_SCALE);
}

// The reverse, or else a code that is too long to use.
static inline uint64_t code_of(const struct guess *g, const uint64_t *words, uint64_t word) {
    if (__builtin_expect(g->kind < HIGH_HALF, 1)) return zigzag(word - guessed(g, words));
    if (g->kind == HIGH_HALF) return swap_halves(word);
    const double scaled = as_double(word) * DECIMAL_SCALE;
    if (!(fabs(scaled) < 1e15)) return CODE_LIMIT;
    const uint64_t code = zigzag((int64_t)(scaled + copysign(0.5, scaled)));
    return word_of(g, words, code) == word ? code : CODE_LIMIT;
}

uint8_t *pack_record(const struct plan *restrict plan, const uint64_t *restrict words, uint8_t *restrict out) {
    const int64_t count = plan->words;
    for (int64_t first = 0; first < count; first += 8) {
        uint8_t *const place_of_bits = out++;
        unsigned bits = 0;
#pragma GCC unroll 8
        for (int bit = 0; bit < 8; bit++) {
            if (first + bit == count) break;
            const struct guess *g = &plan->guesses[first + bit];
            const uint64_t word = words[g->place];
            uint64_t code = code_of(g, words, word);
            if (!code) continue;
            bits |= 1 << bit, code = word ? code : 0;
            if (code >= CODE_LIMIT) {
                *out = 0, memcpy(out + 1, &word, 8), out += 9;
                continue;
            }
            const unsigned more = (63u - __builtin_clzll(code | 1)) / 7;
            code = (code << 1 | 1) << more;
            memcpy(out, &code, 8), out += more + 1;
        }
        *place_of_bits = bits;
    }
    return out;
}

// Returns how many bytes it wrote.
int64_t pack_records(const struct plan *plan, const uint64_t *records, int64_t count, uint8_t *out) {
    uint64_t words[plan->words + 1];
    uint8_t *end = out;
    words[plan->words] = 0;
    for (int64_t at = 0; at < count; at++) end = pack_record(plan, memcpy(words, records + at * plan->words, 8 * plan->words), end);
    return end - out;
}

const uint8_t *unpack_record(const struct plan *restrict plan, const uint8_t *in, const uint8_t *end, uint64_t *restrict words) {
    unsigned bits = 0;
    for (int64_t at = 0; at < plan->words; at++, bits >>= 1) {
        const struct guess *g = &plan->guesses[at];
        if (at % 8 == 0) {
            if (in == end) return NULL;
            bits = *in++;
        }
        if (!(bits & 1)) {
            words[g->place] = word_of(g, words, 0);
            continue;
        }
        const int length = in == end ? 1 : __builtin_ctz(*in | 256) + 1;
        if (length > end - in) return NULL;
        uint64_t code = 0;
        if (end - in >= 9) memcpy(&code, in + (length == 9), 8);
        else memcpy(&code, in, length);
        if (length < 9) code = code << (64 - 8 * length) >> (64 - 7 * length);
        words[g->place] = length == 9 || !code ? code : word_of(g, words, code), in += length;
    }
    return in;
}

// False if the `size` bytes end too soon.
int64_t unpack_records(const struct plan *plan, const uint8_t *in, int64_t size, int64_t count, uint64_t *out) {
    const uint8_t *const end = in + size;
    uint64_t words[plan->words + 1];
    memset(words, 0, sizeof words);
    for (int64_t record = 0; record < count; record++) {
        if (!(in = unpack_record(plan, in, end, words))) return false;
        memcpy(out + record * plan->words, words, 8 * plan->words);
    }
    return true;
}
