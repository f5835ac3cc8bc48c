// Finds the points in a remote-write or OTLP metrics request, and makes no Python object for any of them.
//
// Labels are only hashed and located. Series repeat, so Python reads a series' labels the first time that it
// sees their hash. A known field with the wrong wire type is skipped, as protobuf's own parsers skip it.

#include <math.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>

enum { MALFORMED = -1, TOO_MANY = -2, OTHER_MESSAGE = -3, NO_MEMORY = -4 };
enum { WRITE_1, WRITE_2, OTLP_METRICS };
enum Skipped { HISTOGRAMS, EXEMPLARS, NO_METRICS };
enum { VARINT = 0, FIXED64 = 1, BYTES = 2, FIXED32 = 5 };
#define TAG(number, wire_type) ((number) << 3 | (wire_type))

// A part of the body.
typedef struct {
    uint32_t start, stop;
} Span;

// `POINT` in protobuf.py describes each field.
typedef struct {
    uint64_t key;
    double ts, value, start, sum;
    Span message, name, resource, scope;
    uint8_t kind, is_delta, is_monotonic, has_sum, has_ended;
} Point;

typedef struct {
    const uint8_t *body;
    const uint64_t *seed;
    Point *points;
    int64_t count, room, error;
    int64_t *skipped;  // Counts each of `Skipped`.
} Scan;

typedef struct {
    uint64_t tag, number;
    Span bytes;
} Field;

static int read_varint(const Scan *scan, Span *rest, uint64_t *number) {
    *number = 0;
    for (int shift = 0; shift < 70 && rest->start < rest->stop; shift += 7) {
        const uint8_t byte = scan->body[rest->start++];
        *number |= (uint64_t)(byte & 127) << shift;
        if (byte < 128) return 1;
    }
    return 0;
}

static int read_field(const Scan *scan, Span *rest, Field *field) {
    uint64_t size;
    if (!read_varint(scan, rest, &field->tag) || field->tag < TAG(1, 0)) return 0;
    const int wire_type = field->tag & 7;
    if (wire_type == VARINT) return read_varint(scan, rest, &field->number);
    if (wire_type == FIXED64 || wire_type == FIXED32) size = wire_type == FIXED64 ? 8 : 4;
    else if (wire_type != BYTES || !read_varint(scan, rest, &size)) return 0;
    if (size > rest->stop - rest->start) return 0;
    if (wire_type == FIXED64) memcpy(&field->number, scan->body + rest->start, 8);
    field->bytes = (Span){rest->start, rest->start + size};
    rest->start += size;
    return 1;
}

// Takes the first field off `rest`. Returns 0 at its end, and once the scan has failed.
static inline int next(Scan *scan, Span *rest, Field *field) {
    if (scan->error || rest->start == rest->stop) return 0;
    if (!read_field(scan, rest, field)) scan->error = MALFORMED;
    return !scan->error;
}

#define FOR_FIELDS(field, span) for (Span rest_##field = (span); next(scan, &rest_##field, &field);)

static uint64_t mix(const Scan *scan, uint64_t a, uint64_t b) {
    const __uint128_t product = (__uint128_t)(a ^ scan->seed[0]) * (b ^ scan->seed[1]);
    return (uint64_t)product ^ (uint64_t)(product >> 64);
}

static uint64_t hash_more(const Scan *scan, uint64_t hash, Span bytes) {
    uint64_t word;
    hash = mix(scan, hash, bytes.stop - bytes.start);
    for (; bytes.stop - bytes.start >= 8; bytes.start += 8) {
        memcpy(&word, scan->body + bytes.start, 8);
        hash = mix(scan, hash, word);
    }
    for (word = 0; bytes.start < bytes.stop; bytes.start++) word = word << 8 | scan->body[bytes.start];
    return mix(scan, hash, word);
}

static double as_double(uint64_t bits) {
    double value;
    memcpy(&value, &bits, 8);
    return value;
}

static void add(Scan *scan, const Point *point) {
    if (scan->count == scan->room) scan->error = TOO_MANY;
    else scan->points[scan->count++] = *point;
}

// Prometheus remote write

#define STALE_MARKER 0x7ff0000000000002

// Version 2.0 sends each string once, and labels as pairs of places in that table.
typedef struct {
    uint64_t *hashes;
    uint64_t count;
} Symbols;

// A place outside the table gets a hash too. Python then reads that series, and leaves it out.
static uint64_t hash_symbol(const Scan *scan, uint64_t hash, const Symbols *symbols, uint32_t place) {
    return mix(scan, hash, place < symbols->count ? symbols->hashes[place] : 1);
}

// `symbols` is null for version 1.0.
static void scan_time_series(Scan *scan, Span series, const Symbols *symbols) {
    enum { LABEL = TAG(1, BYTES), SAMPLE = TAG(2, BYTES), VALUE = TAG(1, FIXED64), MS = TAG(2, VARINT) };
    enum { PLACES = TAG(1, BYTES), PLACE = TAG(1, VARINT), HISTOGRAM = TAG(3, BYTES), EXEMPLAR = TAG(4, BYTES) };
    // Early drafts of 2.0 have a start time for the whole series, and later ones for each sample.
    enum { CREATED_MS = TAG(6, VARINT), START_MS = TAG(3, VARINT) };
    const int64_t first = scan->count;
    uint64_t key = 0, place;
    double created = 0;
    Field field, part;
    FOR_FIELDS(field, series) {
        if (!symbols) {
            if (field.tag == LABEL) key = hash_more(scan, key, field.bytes);
        } else if (field.tag == PLACES) {
            for (Span rest = field.bytes; rest.start < rest.stop; key = hash_symbol(scan, key, symbols, place))
                if (!read_varint(scan, &rest, &place)) scan->error = MALFORMED;
        } else if (field.tag == PLACE) {
            key = hash_symbol(scan, key, symbols, field.number);
        } else if (field.tag == CREATED_MS) {
            created = (double)(int64_t)field.number / 1e3;
        } else if (field.tag == HISTOGRAM || field.tag == EXEMPLAR) {
            scan->skipped[field.tag == EXEMPLAR ? EXEMPLARS : HISTOGRAMS]++;
        }
        if (field.tag != SAMPLE) continue;
        Point point = {.message = series};
        FOR_FIELDS(part, field.bytes) {
            if (part.tag == MS) point.ts = (double)(int64_t)part.number / 1e3;
            if (part.tag == START_MS && symbols) point.start = (double)(int64_t)part.number / 1e3;
            if (part.tag != VALUE) continue;
            point.value = as_double(part.number);
            point.has_ended = part.number == STALE_MARKER;
        }
        add(scan, &point);
    }
    for (int64_t row = first; row < scan->count; row++) {
        scan->points[row].key = key;
        if (!scan->points[row].start) scan->points[row].start = created;
    }
}

// Protobuf skips unknown fields, so any other message would pass for an empty request.
static void check_message(Scan *scan, Span request, int has_known_field) {
    if (!scan->error && !has_known_field && request.start < request.stop) scan->error = OTHER_MESSAGE;
}

static void scan_write_1(Scan *scan, Span request) {
    enum { SERIES = TAG(1, BYTES), METADATA = TAG(3, BYTES) };
    int has_known_field = 0;
    Field field;
    FOR_FIELDS(field, request) {
        has_known_field |= field.tag == SERIES || field.tag == METADATA;
        if (field.tag == SERIES) scan_time_series(scan, field.bytes, NULL);
    }
    check_message(scan, request, has_known_field);
}

static void scan_write_2(Scan *scan, Span request) {
    enum { SYMBOL = TAG(4, BYTES), SERIES = TAG(5, BYTES) };
    Symbols symbols = {malloc((request.stop / 2 + 1) * sizeof(uint64_t)), 0};  // A field takes two bytes or more.
    if (!symbols.hashes) scan->error = NO_MEMORY;
    int has_series = 0;
    Field field;
    FOR_FIELDS(field, request) if (field.tag == SYMBOL) symbols.hashes[symbols.count++] = hash_more(scan, 2, field.bytes);
    FOR_FIELDS(field, request) if (field.tag == SERIES) has_series = 1, scan_time_series(scan, field.bytes, &symbols);
    check_message(scan, request, has_series || symbols.count);
    free(symbols.hashes);
}

// OTLP. A metric's kind is the number of the field that holds its data.

enum { GAUGE = 5, SUM = 7, HISTOGRAM = 9, EXPONENTIAL_HISTOGRAM = 10, SUMMARY = 11, KINDS };

// Each kind of point keeps these two under numbers of its own.
static const struct {
    uint8_t attributes, flags;
} NUMBERS[KINDS] = {
    [GAUGE] = {7, 8}, [SUM] = {7, 8}, [HISTOGRAM] = {9, 10}, [EXPONENTIAL_HISTOGRAM] = {1, 10}, [SUMMARY] = {7, 8},
};

// `point` comes with what its resource and its metric say.
static void scan_data_point(Scan *scan, Span message, Point point) {
    enum { START = TAG(2, FIXED64), TIME = TAG(3, FIXED64), NO_RECORDED_VALUE = 1 };
    enum { AS_DOUBLE = TAG(4, FIXED64), AS_INT = TAG(6, FIXED64), COUNT = TAG(4, FIXED64), ITS_SUM = TAG(5, FIXED64) };
    const uint64_t attribute = TAG(NUMBERS[point.kind].attributes, BYTES), flags = TAG(NUMBERS[point.kind].flags, VARINT);
    const int is_number = point.kind == GAUGE || point.kind == SUM;
    Field field;
    point.message = message;
    point.value = is_number ? NAN : 0;
    point.has_sum = point.kind == SUMMARY;
    FOR_FIELDS(field, message) {
        if (field.tag == attribute) point.key = hash_more(scan, point.key, field.bytes);
        else if (field.tag == flags) point.has_ended = field.number & NO_RECORDED_VALUE;
        else if (field.tag == START) point.start = (double)field.number / 1e9;
        else if (field.tag == TIME) point.ts = (double)field.number / 1e9;
        else if (is_number && field.tag == AS_DOUBLE) point.value = as_double(field.number);
        else if (is_number && field.tag == AS_INT) point.value = (double)(int64_t)field.number;
        else if (!is_number && field.tag == COUNT) point.value = (double)field.number;
        else if (!is_number && field.tag == ITS_SUM) point.sum = as_double(field.number), point.has_sum = 1;
    }
    add(scan, &point);
}

// Logs, traces and profiles are wrapped exactly as metrics are. But their records have a time or another
// number, or lack field 1, whereas a metric has only strings and messages, and its name in field 1.
static void scan_metric(Scan *scan, Span metric, Point point) {
    enum { NAME = TAG(1, BYTES), POINT = TAG(1, BYTES), TEMPORALITY = TAG(2, VARINT), MONOTONIC = TAG(3, VARINT) };
    enum { DELTA = 1, LAST_FIELD = 12 };
    int has_number = 0, has_name = 0;
    Field field;
    Span data = {0};
    FOR_FIELDS(field, metric) {
        const uint64_t number = field.tag >> 3;
        if (field.tag == NAME) point.name = field.bytes, has_name = 1;
        has_number |= number <= LAST_FIELD && (field.tag & 7) != BYTES;
        if (number < KINDS && NUMBERS[number].flags && (field.tag & 7) == BYTES) point.kind = number, data = field.bytes;
    }
    if (has_number) data = (Span){0};
    const int64_t first = scan->count;
    point.key = hash_more(scan, point.key, point.name);
    FOR_FIELDS(field, data) {
        if (field.tag == TEMPORALITY && point.kind != GAUGE && point.kind != SUMMARY) point.is_delta = field.number == DELTA;
        if (field.tag == MONOTONIC && point.kind == SUM) point.is_monotonic = field.number != 0;
    }
    FOR_FIELDS(field, data) if (field.tag == POINT) scan_data_point(scan, field.bytes, point);
    scan->skipped[NO_METRICS] += has_number || (!has_name && scan->count == first && metric.start < metric.stop);
}

static void scan_metrics_data(Scan *scan, Span request) {
    enum { RESOURCE_METRICS = TAG(1, BYTES), RESOURCE = TAG(1, BYTES), SCOPE = TAG(2, BYTES), METRIC = TAG(2, BYTES) };
    enum { ITS_SCOPE = TAG(1, BYTES) };
    int has_known_field = 0, has_number = 0;
    Field group, field, metric;
    FOR_FIELDS(group, request) {
        if (group.tag != RESOURCE_METRICS) continue;
        has_known_field = 1;
        Point point = {0};
        FOR_FIELDS(field, group.bytes) if (field.tag == RESOURCE) point.resource = field.bytes;
        const uint64_t key = hash_more(scan, 1, point.resource);
        FOR_FIELDS(field, group.bytes) {
            if (field.tag != SCOPE) continue;
            point.scope = (Span){0};
            FOR_FIELDS(metric, field.bytes) {
                if (metric.tag == ITS_SCOPE) point.scope = metric.bytes;
                has_number |= metric.tag < TAG(3, 0) && (metric.tag & 7) != BYTES;  // As remote write's sample has.
            }
            point.key = hash_more(scan, key, point.scope);
            FOR_FIELDS(metric, field.bytes) if (metric.tag == METRIC) scan_metric(scan, metric.bytes, point);
        }
    }
    check_message(scan, request, scan->count || (has_known_field && !has_number));
}

// Returns how many points it found, or an error such as TOO_MANY for `room`.
int64_t protobuf_scan(
    const uint8_t *body, uint32_t size, int64_t message, const uint64_t seed[2], Point *points, int64_t room,
    int64_t skipped[3]
) {
    Scan scan = {.body = body, .seed = seed, .points = points, .room = room, .skipped = skipped};
    (message == OTLP_METRICS ? scan_metrics_data : message == WRITE_2 ? scan_write_2 : scan_write_1)(&scan, (Span){0, size});
    return scan.error ? scan.error : scan.count;
}

// Labels as text, for the series that Python has not seen

enum { END_OF_TEXT = 0, END_OF_SERIES = 1, NOT_PLAIN = 2 };

// Appends a name or a value. Returns 0 if it is empty, or has a byte that could be taken for one of ours.
static int copy_text(const Scan *scan, Span text, uint8_t **out) {
    for (uint32_t at = text.start; at < text.stop; at++)
        if ((*(*out)++ = scan->body[at]) <= NOT_PLAIN) return 0;
    *(*out)++ = END_OF_TEXT;
    return text.start < text.stop;
}

// A `Label`, or a `KeyValue` that holds a string. Returns 0 if it is anything but a name and then a value.
static int copy_label(Scan *scan, Span label, int is_otlp, uint8_t **out) {
    Field name, value;
    if (!next(scan, &label, &name) || name.tag != TAG(1, BYTES)) return 0;
    if (!next(scan, &label, &value) || value.tag != TAG(2, BYTES) || label.start < label.stop) return 0;
    if (is_otlp) {
        Span any = value.bytes;
        if (!next(scan, &any, &value) || value.tag != TAG(1, BYTES) || any.start < any.stop) return 0;
    }
    return copy_text(scan, name.bytes, out) && copy_text(scan, value.bytes, out);
}

// Writes the labels of points that `protobuf_scan` found in this body, and returns how many bytes that took.
// `text` needs room for each point's message, and two bytes more.
int64_t protobuf_labels(const uint8_t *body, const Point *points, int64_t count, int64_t most, uint8_t *text) {
    uint8_t *out = text;
    for (const Point *point = points; point < points + count; point++) {
        Scan scan = {.body = body};
        const uint64_t tag = TAG(point->kind ? NUMBERS[point->kind].attributes : 1, BYTES);
        uint8_t *const start = out;
        int64_t labels = 0;
        Field field;
        for (Span rest = point->message; next(&scan, &rest, &field);) {
            if (field.tag != tag || (++labels <= most && copy_label(&scan, field.bytes, point->kind, &out))) continue;
            out = start;
            *out++ = NOT_PLAIN;
            break;
        }
        *out++ = END_OF_SERIES;
    }
    return out - text;
}
