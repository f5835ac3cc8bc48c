// From plain lines of JSON straight to columns and details, with no object for each event.
//
// A plain line is one flat object of an event's fields, with no labels, whose strings are ASCII with no escapes.
// This reader refuses nothing. Any other line is left to the full decoder.
//
// The body must be followed by a zero byte, as Python's `bytes` are. No token can hold one, so every scan stops
// there at the latest. Each `read_` function returns where its token ends, or 0 if the token is not plain.

#include <math.h>

#include "events.h"

typedef struct {
    const char *start;  // 0 for null.
    intptr_t size;
} Text;

enum { DIGITS_MAX = 19, NAME_BYTES_MAX = 320, LINES_AT_ONCE = 64 };

typedef struct {
    Text texts[TEXT + 1];
    uint64_t names[NAMES], key;
    const Signal *signal;
    int64_t series;
    double ts, value;
    const char *start, *stop;  // With its break.
    int is_plain;
} Line;

typedef struct {
    char *at, *end;
} Buffer;

// See `Lines` in `events.py`.
typedef struct {
    int64_t *columns, room;  // Series, times, values and pods, each with room for so many rows.
    int64_t rows;  // At first the number of lines. Copies come after those.
    int64_t spells_out;  // Whether every event carries its names.
    int64_t others, detail_count;
    Buffer details, unmatched, pods;
} Output;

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

static uint64_t word_at(const char *at) {
    uint64_t word;
    memcpy(&word, at, 8);
    return word;
}

// Has the top bit of the first byte that ends a plain string, and of none before it.
static uint64_t string_ends_in(uint64_t word) {
    const uint64_t ones = 0x0101010101010101;
    return (word | (word - ' ' * ones) | ((word ^ '"' * ones) - ones) | ((word ^ '\\' * ones) - ones)) & ones << 7;
}

static inline const char *read_text(const char *at, const char *end, Text *text) {
    if (*at != '"') return 0;
    const char *start = ++at;
    uint64_t ends = 0;
    while (end - at >= 8 && !(ends = string_ends_in(word_at(at)))) at += 8;
    if (ends) {
        at += __builtin_ctzll(ends) / 8;
    } else {
        while (!(string_ends_in((uint8_t)*at) & 0x80)) at++;
    }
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

// With its quotes and its colon.
static inline const char *read_key(const char *at, const char *end, int *field) {
#define TRY(key, its_field)                                                         \
    if (end - at >= (intptr_t)sizeof(key) - 1 && !memcmp(at, key, sizeof(key) - 1)) \
        return *field = its_field, at + sizeof(key) - 1;
    TRY("\"ts\":", TS)
    TRY("\"signal\":", SIGNAL)
    TRY("\"service\":", SERVICE)
    TRY("\"host\":", HOST)
    TRY("\"value\":", VALUE)
    TRY("\"instance\":", INSTANCE)
    TRY("\"tenant\":", TENANT)
    TRY("\"text\":", TEXT)
    return 0;
#undef TRY
}

// Fills in the fields that the object has.
static const char *read_object(const Python *py, const char *at, const char *end, Line *line) {
    unsigned seen = 0, required = 1u << TS | 1u << SIGNAL;
    if (*at != '{') return 0;
    do {
        int field;
        if (!(at = read_key(past_spaces(at + 1), end, &field)) || seen >> field & 1) return 0;
        seen |= 1u << field;
        at = past_spaces(at);
        if (*at == 'n' && !(required >> field & 1)) {
            at = read_null(at);
        } else if (field == TS || field == VALUE) {
            at = read_number(at, field == TS ? &line->ts : &line->value);
        } else if ((at = read_text(at, end, &line->texts[field])) && field != TEXT) {
            Text name = line->texts[field];
            if (name.size > NAME_BYTES_MAX) return 0;
            line->names[field] = hash_name(py, name.start, name.size);
        }
        if (!at) return 0;
        at = past_spaces(at);
    } while (*at == ',');
    return *at == '}' && (seen & required) == required ? at + 1 : 0;
}

// Returns where the line ends, before its break.
static inline const char *read_plain_line(const Python *py, const char *at, const char *end, Line *line) {
    *line = (Line){.value = NAN, .start = at};
    const char *stop = read_object(py, at, end, line);
    if (stop && *stop == '\r') stop++;
    return stop && (stop == end || *stop == '\n') ? stop : 0;
}

static const char *read_line(const Finder *finder, const char *at, const char *end, double ts_below, Line *line) {
    const char *stop = read_plain_line(finder->py, at, end, line);
    if ((line->is_plain = stop && line->ts < ts_below)) {
        line->key = announce(finder, line->names);
    } else {
        stop = memchr(at, '\n', (size_t)(end - at));
    }
    return line->stop = stop && stop < end ? stop + 1 : end;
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

static void put_byte(Buffer *buffer, int byte) { *buffer->at++ = (char)byte; }

static void put_bytes(Buffer *buffer, Text text) {
    memcpy(buffer->at, text.start, (size_t)text.size);
    buffer->at += text.size;
}

// Copies the body, with the prefix before each service, host and tenant that is not empty. Returns the copy's size,
// or -1 at a line that is not plain.
int64_t lines_add_prefix(const Python *py, const char *body, int64_t size, const char *prefix, int64_t prefix_size,
                         char *copy) {
    const char *copied = body, *end = body + size;
    Buffer out = {copy, 0};
    for (const char *at = body; at < end; at += at < end) {
        Line line;
        if (!(at = read_plain_line(py, at, end, &line))) return -1;
        for (;;) {
            const char *next = at;
            for (Text *name = &line.texts[SERVICE]; name <= &line.texts[TENANT]; name++)
                if (name->size && copied < name->start && name->start < next) next = name->start;
            if (next == at) break;
            put_bytes(&out, (Text){copied, next - copied});
            put_bytes(&out, (Text){prefix, prefix_size});
            copied = next;
        }
    }
    put_bytes(&out, (Text){copied, end - copied});
    return out.at - copy;
}

static int is_among(int64_t hash, const int64_t *sorted, int64_t count) {
    while (count > 1) {
        int64_t half = count / 2;
        sorted += sorted[half] <= hash ? half : 0;
        count -= half;
    }
    return count && *sorted == hash;
}

// Returns 1 if every line is plain, and no service, host or tenant has a name with one of these hashes before its
// first slash.
int64_t lines_lack_prefixes(const Python *py, const char *body, int64_t size, const int64_t *sorted, int64_t count) {
    for (const char *at = body, *end = body + size; at < end; at += at < end) {
        Line line;
        if (!(at = read_plain_line(py, at, end, &line))) return 0;
        for (Text *name = &line.texts[SERVICE]; name <= &line.texts[TENANT]; name++) {
            const char *slash = name->size ? memchr(name->start, '/', (size_t)name->size) : 0;
            if (slash && is_among((int64_t)hash_name(py, name->start, slash - name->start), sorted, count)) return 0;
        }
    }
    return 1;
}

// MessagePack has a form for the smallest numbers, and three in a row for those of 8, 16 and 32 bits.
enum { PACKED_NIL = 0xc0, PACKED_TRUE = 0xc3, PACKED_ARRAY = 0x90, PACKED_SHORT_TEXT = 0xa0 };
enum { PACKED_NUMBER = 0xcc, PACKED_TEXT = 0xd9 };

static void pack_size(Buffer *buffer, int first_form, int64_t number) {
    int form = (number > 0xff) + (number > 0xffff);
    put_byte(buffer, first_form + form);
    for (int byte = 1 << form; byte--;) put_byte(buffer, (int)(number >> 8 * byte));
}

static void pack_text(Buffer *buffer, Text text) {
    if (!text.start) {
        put_byte(buffer, PACKED_NIL);
        return;
    }
    text.size < 32 ? put_byte(buffer, PACKED_SHORT_TEXT | (int)text.size) : pack_size(buffer, PACKED_TEXT, text.size);
    put_bytes(buffer, text);
}

// As a frame's `Detail`: row, text, labels, key, integer, instance and is_unread, less those that end it unset.
static void pack_detail(Buffer *buffer, int64_t row, const Text *texts, Found found, int is_unread) {
    int has_instance = texts[INSTANCE].start && (found.is_keyed || found.pod);
    int fields = is_unread ? 7 : has_instance ? 6 : found.is_keyed ? 4 : 2;
    put_byte(buffer, PACKED_ARRAY | fields);
    row < 0x80 ? put_byte(buffer, (int)row) : pack_size(buffer, PACKED_NUMBER, row);
    pack_text(buffer, texts[TEXT]);
    if (fields == 2) return;
    put_byte(buffer, PACKED_NIL);
    put_byte(buffer, found.is_keyed ? PACKED_ARRAY | 4 : PACKED_NIL);
    for (int field = SIGNAL; found.is_keyed && field <= TENANT; field++) pack_text(buffer, texts[field]);
    if (fields == 4) return;
    put_byte(buffer, PACKED_NIL);
    pack_text(buffer, texts[INSTANCE]);
    if (is_unread) put_byte(buffer, PACKED_TRUE);
}

enum { END_OF_ITEM, END_OF_NAME, NULL_NAME };

static void list_names(Buffer *buffer, const Text *texts, int count) {
    for (int at = 0; at < count; at++) {
        texts[at].start ? put_bytes(buffer, texts[at]) : put_byte(buffer, NULL_NAME);
        put_byte(buffer, at + 1 < count ? END_OF_NAME : END_OF_ITEM);
    }
}

// Writes what the columns cannot say of a row. Returns 0 if there may be no room.
static int describe(const Finder *finder, const Signal *signal, const Line *line, int64_t row, Found found,
                    int is_unread, Output *out) {
    intptr_t most = line->stop - line->start + signal->name_size;  // JSON's punctuation outweighs MessagePack's.
    if (out->details.end - out->details.at < most || out->unmatched.end - out->unmatched.at < most ||
        out->pods.end - out->pods.at < most)
        return 0;
    pack_detail(&out->details, row, line->texts, found, is_unread);
    out->detail_count++;
    if (signal->flags & DECLARED && !is_unread && finder->is_absent[found.series]) {
        Text needed[NAMES] = {line->texts[SIGNAL]};
        for (int field = SERVICE; field < NAMES; field++)
            if (needs_name(signal, field)) needed[field] = line->texts[field];
        needed[INSTANCE] = line->texts[INSTANCE];
        list_names(&out->unmatched, needed, NAMES);
    }
    if (found.pod == UNLISTED_POD) list_names(&out->pods, &line->texts[INSTANCE], 1);
    return 1;
}

// Makes a line into a row of one signal. Returns 0 to leave it to Python, or less for a table that is lacking.
static inline int64_t put_row(const Finder *finder, const Signal *signal, const Line *line, int64_t row,
                              int is_unread, Output *out) {
    Found found = find(finder, signal, line->names, line->series);
    if (found.series < 0) return found.series;
    if (signal->flags & INTRICATE || (signal->flags & RATE && !found.series)) return 0;
    found.is_keyed |= is_unread || out->spells_out;
    int64_t *cell = out->columns + row, room = out->room;
    cell[0] = is_unread ? 0 : found.series, cell[3 * room] = found.pod;
    memcpy(&cell[room], &line->ts, 8);
    memcpy(&cell[2 * room], &line->value, 8);
    int needs_detail = found.is_keyed || found.pod == UNLISTED_POD || line->texts[TEXT].start;
    return !needs_detail || describe(finder, signal, line, row, found, is_unread, out);
}

// The same for a line that other signals may read. Each of those gets a copy.
static int64_t put_routed(const Finder *finder, const Signal *signal, Line *line, int64_t row, Output *out) {
    Output before = *out;
    int64_t result = line->texts[TEXT].start ? 0 : put_row(finder, signal, line, row, signal->flags & UNREAD, out);
    for (int64_t at = signal->copies_start; result > 0 && at < signal->copies_stop; at++) {
        const Signal *reader = &finder->signals[finder->copies[at]];
        line->texts[SIGNAL] = (Text){reader->name, reader->name_size};
        line->series = find_exactly(finder, reader, line->names, line->key);
        result = out->rows < out->room ? put_row(finder, reader, line, out->rows++, 0, out) : 0;
    }
    // Pods' names are listed in the order of their rows, which copies would upset.
    if (result > 0 && out->rows > before.rows && out->pods.at > before.pods.at) result = 0;
    if (!result) *out = before;
    return result;
}

// A line that is left to the full decoder gets the series -1, and in place of its pod its start and stop, of 32 bits
// each. Returns 0 if most of the first lines are such, and less for a table that is lacking.
int64_t lines_read(const Finder *finder, const char *body, int64_t size, double ts_below, Output *out) {
    const char *at = body, *end = body + size;
    for (int64_t row = 0, count = out->rows; row < count;) {
        if (row == LINES_AT_ONCE && out->others > LINES_AT_ONCE * 7 / 8) return 0;
        Line lines[LINES_AT_ONCE], *last = lines + (count - row < LINES_AT_ONCE ? count - row : LINES_AT_ONCE);
        for (Line *line = lines; line < last; line++) at = read_line(finder, at, end, ts_below, line);
        for (Line *line = lines; line < last; line++) {
            line->signal = signal_called(finder, line->names[SIGNAL]);
            line->series = look_up(finder, line->signal, line->names, line->key);
        }
        for (Line *line = lines; line < last; line++, row++) {
            const Signal *signal = line->signal;
            int64_t result = !line->is_plain          ? 0
                             : signal->flags & ROUTED ? put_routed(finder, signal, line, row, out)
                                                      : put_row(finder, signal, line, row, 0, out);
            if (result < 0) return result;
            if (result) continue;
            out->columns[row] = -1, out->others++;
            out->columns[3 * out->room + row] = (line->start - body) << 32 | (line->stop - body);
        }
    }
    return 1;
}
