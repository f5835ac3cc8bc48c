// From plain lines of JSON straight to columns, with no object for each event.
//
// A plain line is one flat object of an event's fields, with no labels, whose strings are ASCII with no escapes.
// This reader refuses nothing. Any other line gets the series 0, and is left to the full decoder.
//
// The body must be followed by a zero byte, as Python's `bytes` are. No token can hold one, so every scan stops
// there at the latest. Each `read_` function returns where its token ends, or 0 if the token is not plain.

#include <math.h>

#include "events.h"

typedef struct {
    const char *start;
    intptr_t size;  // -1 for null.
} Text;

enum { DIGITS_MAX = 19, TRIAL_LINES = 64 };

static const uint64_t TENS[DIGITS_MAX + 1] = {
    1e0, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9, 1e10, 1e11, 1e12, 1e13, 1e14, 1e15, 1e16, 1e17, 1e18, 1e19,
};

static const char *past_spaces(const char *at) {
    while (*at == ' ') at++;
    return at;
}

static int is_digit(char character) { return character >= '0' && character <= '9'; }

static const char *read_null(const char *at) {
    return at[0] == 'n' && at[1] == 'u' && at[2] == 'l' && at[3] == 'l' ? at + 4 : 0;
}

static const char *read_text(const char *at, Text *text) {
    if (*at != '"') return 0;
    const char *start = ++at;
    while ((int8_t)*at >= ' ' && *at != '"' && *at != '\\') at++;
    *text = (Text){start, at - start};
    return *at == '"' ? at + 1 : 0;
}

// The double nearest to `digits / 10^places`, as the full decoder gives it.
static double quotient(uint64_t digits, int places) {
    if (digits < 1ull << 53) return (double)digits / (double)TENS[places];  // Both are exact, so it rounds once.
    // The whole quotient has over 63 bits. Its lowest stands for any remainder, so the conversion rounds rightly.
    int shift = 64 + __builtin_clzll(digits);
    __uint128_t scaled = (__uint128_t)digits << shift, whole = scaled / TENS[places];
    return (double)(whole | (whole * TENS[places] != scaled)) * 0x1p-64 / (double)(1ull << (shift - 64));
}

// Only a number with no exponent, that is smaller than 2^53, and is not a negative zero.
static const char *read_number(const char *at, double *number) {
    int is_negative = *at == '-';
    const char *first = at += is_negative;
    uint64_t digits = 0;
    while (is_digit(*at)) digits = 10 * digits + (uint64_t)(*at++ - '0');
    intptr_t wholes = at - first, places = 0;
    if (!wholes || (wholes > 1 && *first == '0')) return 0;
    if (*at == '.') {
        for (at++; is_digit(*at); places++) digits = 10 * digits + (uint64_t)(*at++ - '0');
        if (!places) return 0;
    }
    if (wholes - (*first == '0') + places > DIGITS_MAX || (is_negative && !digits)) return 0;
    double size = quotient(digits, (int)places);
    *number = is_negative ? -size : size;
    return size < 0x1p53 ? at : 0;
}

// Returns FIELDS for a key that no plain line has.
static int field_called(Text key) {
#define IS(name) (key.size == sizeof(name) - 1 && !memcmp(key.start, name, sizeof(name) - 1))
    if (IS("ts")) return TS;
    if (IS("signal")) return SIGNAL;
    if (IS("service")) return SERVICE;
    if (IS("host")) return HOST;
    if (IS("value")) return VALUE;
    if (IS("instance")) return INSTANCE;
    if (IS("tenant")) return TENANT;
    return IS("text") ? TEXT : FIELDS;
#undef IS
}

// Fills in the fields that the object has.
static const char *read_object(const char *at, Text *texts, double *ts, double *value) {
    unsigned seen = 0, required = 1u << TS | 1u << SIGNAL;
    if (*at != '{') return 0;
    do {
        Text key;
        if (!(at = read_text(past_spaces(at + 1), &key)) || *at != ':') return 0;
        int field = field_called(key);
        if (field == FIELDS || seen >> field & 1) return 0;
        seen |= 1u << field;
        at = past_spaces(at + 1);
        if (*at == 'n' && !(required >> field & 1)) {
            at = read_null(at);
        } else if (field == TS || field == VALUE) {
            at = read_number(at, field == TS ? ts : value);
        } else {
            at = read_text(at, &texts[field]);
        }
        if (!at) return 0;
        at = past_spaces(at);
    } while (*at == ',');
    return *at == '}' && (seen & required) == required ? at + 1 : 0;
}

// The last line need not end with a break.
int64_t lines_count(const char *body, int64_t size) {
    int64_t lines = 0;
    for (const char *at = body, *end = body + size; at < end; lines++) {
        const char *line_end = memchr(at, '\n', (size_t)(end - at));
        at = line_end ? line_end + 1 : end;
    }
    return lines;
}

// Whether the first lines' hashes show a sender whose events mostly need the full decoder anyway.
static int fails_trial(const uint64_t *hashes, Slot *slots, uint64_t mask) {
    int known = 0;
    for (int row = 0; row < TRIAL_LINES; row++) known += hashes[row] && slot_for(slots, mask, hashes[row])->number;
    return known < TRIAL_LINES / 2;
}

// Fills five columns of `count` words, which is `lines_count`: series, time, value, the span of the text, and the
// span of the line with its break. A span is a start and a stop of 32 bits each, and is 0 where there is no text.
// Returns 0 if it gave up after the first lines.
int64_t lines_to_columns(const Python *py, const char *body, int64_t size, int64_t count, Slot *slots,
                         uint64_t mask, double ts_below, uint64_t *columns) {
    uint64_t *series = columns, *text = columns + 3 * count, *line = text + count;
    double *ts = (double *)(columns + count), *value = ts + count;
    const char *at = body, *end = body + size;
    for (int64_t row = 0; row < count; row++) {
        if (row == TRIAL_LINES && fails_trial(series, slots, mask)) return 0;
        Text texts[FIELDS];
        for (int field = 0; field < FIELDS; field++) texts[field] = (Text){"", -1};
        value[row] = NAN;
        series[row] = text[row] = 0;
        const char *stop = read_object(at, texts, &ts[row], &value[row]);
        if (stop && *stop == '\r') stop++;
        if (stop && (stop == end || *stop == '\n') && ts[row] < ts_below) {
            uint64_t hash = 0;
            for (int field = SIGNAL; field <= TENANT; field++)
                hash = hash_name(py, hash, texts[field].start, texts[field].size);
            if (texts[INSTANCE].size >= 0) hash = hash_name(py, hash, texts[INSTANCE].start, texts[INSTANCE].size);
            __builtin_prefetch(&slots[hash & mask]);
            series[row] = hash;
            uint64_t text_start = (uint64_t)(texts[TEXT].size >= 0 ? texts[TEXT].start - body : 0);
            if (text_start) text[row] = text_start << 32 | (text_start + (uint64_t)texts[TEXT].size);
        } else {
            stop = memchr(at, '\n', (size_t)(end - at));
        }
        stop = stop && stop < end ? stop + 1 : end;
        line[row] = (uint64_t)(at - body) << 32 | (uint64_t)(stop - body);
        at = stop;
    }
    for (int64_t row = 0; row < count; row++)
        if (series[row]) series[row] = slot_for(slots, mask, series[row])->number;
    return count;
}
