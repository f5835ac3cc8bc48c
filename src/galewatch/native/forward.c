// Finds the rows of a frame whose series may have changed since its gateway numbered them, and gives them the
// series that they have now. Python works out each answer. It is remembered here by the names that it was for, so
// the other rows with those names run no Python.

#include "msgpack_reader.h"

// Where a row's `Detail` lies among its frame's. Both are 0 if it has none.
struct place {
    uint32_t start, end;
};

// `firsts` has each batch's first row, or -1 if the log skipped it. Returns -1 if the details are malformed.
int64_t locate_details(
    const uint8_t *details, int64_t size, const int64_t *firsts, uint64_t batches, uint64_t rows, struct place *places
) {
    struct reader r = {details, details + size, size > UINT32_MAX};
    memset(places, 0, rows * sizeof *places);
    if (read_array(&r) < batches) return -1;
    for (uint64_t batch = 0; batch < batches; batch++)
        for (uint64_t left = read_array(&r); left && !r.has_failed; left--) {
            const uint32_t start = r.at - details;
            const uint64_t fields = read_array(&r), row = firsts[batch] + (uint64_t)read_integer(&r);
            if (!fields) return -1;
            skip_values(&r, fields - 1);
            if (firsts[batch] >= 0 && row < rows) places[row] = (struct place){start, r.at - details};
        }
    return -r.has_failed;
}

// All that an answer depends on, apart from the inventory. The row's own names follow, if they count.
struct question {
    int64_t series, pod, epoch, was_freed;
};

struct answer {
    int64_t series, pod, service;  // `service` is -1, or the slot of one that may be about to list the instance.
    uint32_t start, size;  // Of its question.
};

// `Cursor` in `forward.py` says what the fields are.
struct memo {
    uint32_t *slots;
    struct answer *answers;
    uint8_t *is_known, *questions;
    const uint8_t *signals;
    int64_t signals_size, answers_max, questions_max, answer_count, questions_size;

    const uint8_t *present;
    const uint32_t *ages;
    uint64_t series_count;

    const int64_t *positions, *sent, *sent_pods;
    int64_t *series, *pods, *unlisted;
    const uint8_t *are_doubted;

    const uint8_t *details;
    const struct place *places;
    int64_t first_position, place_count;

    int64_t next, stop, epoch, former_epoch, age, unlisted_count, asked, was_freed;
};

enum { DONE, WANTS_DETAILS, WANTS_ANSWER, BEYOND };
enum { CURRENT = -1 };  // In place of `epoch`: the frame's numbers are right, and only its strays are looked at.
enum { AHEAD = 64, PROBES_MAX = 8, QUESTION_BYTES_MAX = 4096, KEY_FIELD = 3, INSTANCE_FIELD = 5 };

// A `Detail`'s key, the signal within that, and its fields from the instance on.
struct names {
    struct reader key, signal, rest;
};

static struct reader next_values(struct reader *r, uint64_t count) {
    const uint8_t *start = r->at;
    skip_values(r, count);
    return (struct reader){start, r->at, false};
}

static int64_t size_of(struct reader part) { return part.end - part.at; }

static struct names names_at(const struct memo *m, int64_t row) {
    struct names names = {0};
    const uint64_t within = m->positions[row] - m->first_position;
    if (within >= (uint64_t)m->place_count) return names;
    struct reader r = {m->details + m->places[within].start, m->details + m->places[within].end, false};
    const uint64_t fields = read_array(&r);
    skip_values(&r, KEY_FIELD);
    if (fields <= KEY_FIELD || is_nil(&r)) return names;
    struct reader key = names.key = next_values(&r, 1);
    read_array(&key);
    names.signal = next_values(&key, 1);
    if (fields > INSTANCE_FIELD) skip_values(&r, INSTANCE_FIELD - KEY_FIELD - 1), names.rest = r;
    return names;
}

static bool is_declared(const struct memo *m, struct reader signal) {
    struct reader r = {m->signals, m->signals + m->signals_size, false};
    for (uint64_t left = read_array(&r); left; left--) {
        const struct reader one = next_values(&r, 1);
        if (size_of(one) == size_of(signal) && !memcmp(one.at, signal.at, size_of(one))) return true;
    }
    return false;
}

// Returns the number of the question's answer, which may not be known. A new one is made unless the signal is not
// declared, which gives -1. Answer 0 serves the questions that are too long to keep.
static int64_t look_up(struct memo *m, struct question question, struct names names) {
    const int64_t key_size = size_of(names.key), rest_size = size_of(names.rest);
    const int64_t size = (sizeof question + key_size + rest_size + 7) & ~7;
    if (size > QUESTION_BYTES_MAX) return is_declared(m, names.signal) ? 0 : -1;
    if (m->answer_count == m->answers_max || m->questions_size + size > m->questions_max) {
        memset(m->slots, 0, 2 * m->answers_max * sizeof *m->slots);
        m->answer_count = 1, m->questions_size = 0;
    }
    uint8_t *text = m->questions + m->questions_size;
    memset(text + size - 8, 0, 8);
    memcpy(text, &question, sizeof question);
    if (key_size) memcpy(text + sizeof question, names.key.at, key_size);
    if (rest_size) memcpy(text + sizeof question + key_size, names.rest.at, rest_size);
    uint64_t hash = 0, word;
    for (int64_t at = 0; at < size; at += 8) {
        memcpy(&word, text + at, 8);
        const __uint128_t product = (__uint128_t)(hash ^ word) * 0x9e3779b97f4a7c15u;
        hash = product ^ product >> 64;
    }
    // A crowded place loses an answer, so names that are made to collide cannot make a search long.
    uint32_t *slot = NULL;
    for (int probe = 0; probe < PROBES_MAX; probe++) {
        slot = &m->slots[(hash + probe) & (2 * m->answers_max - 1)];
        if (!*slot) break;
        const struct answer *found = &m->answers[*slot];
        if (found->size == size && !memcmp(m->questions + found->start, text, size)) return *slot;
    }
    if (key_size && !is_declared(m, names.signal)) return -1;
    *slot = m->answer_count++;
    m->answers[*slot] = (struct answer){.start = m->questions_size, .size = size};
    m->is_known[*slot] = false, m->questions_size += size;
    return *slot;
}

static void give(struct memo *m, int64_t row, int64_t number) {
    const struct answer *answer = &m->answers[number];
    m->series[row] = answer->series, m->pods[row] = answer->pod;
    if (answer->service < 0 || !m->unlisted) return;
    int64_t *out = &m->unlisted[3 * m->unlisted_count++];
    out[0] = row, out[1] = answer->service, out[2] = number;
}

// Goes on from row `next`, and leaves that where it stopped. Returns why.
int64_t forward_rows(struct memo *m) {
    const uint64_t *sent = (const uint64_t *)m->sent, count = m->series_count;
    const int64_t stop = m->stop, age = m->age, epoch = m->epoch;
    const uint8_t *present = m->present, *are_doubted = m->are_doubted;
    const uint32_t *ages = m->ages;
    for (int64_t row = m->next; row < stop; row++) {
        const uint64_t series = sent[row];
        if (epoch == CURRENT && series) continue;
        if (series >= count) return BEYOND;
        if (row + AHEAD < stop && sent[row + AHEAD] < count) {
            __builtin_prefetch(&present[sent[row + AHEAD]]);
            if (age) __builtin_prefetch(&ages[sent[row + AHEAD]]);
        }
        const bool was_freed = age && ages[series] < age;
        if (__builtin_expect(present[series] && !was_freed && !(are_doubted && are_doubted[row]), 1)) continue;
        const bool has_own_names = was_freed || !series;
        m->next = row;
        if (has_own_names && !m->places) return WANTS_DETAILS;
        const struct question question = {
            series, m->sent_pods ? m->sent_pods[row] : 0, was_freed ? m->former_epoch : epoch, was_freed
        };
        const struct names none = {0}, names = has_own_names ? names_at(m, row) : none;
        if (epoch == CURRENT && (!size_of(names.rest) || is_nil(&names.rest))) continue;  // It names no instance.
        int64_t number = look_up(m, question, names);
        if (number < 0) number = look_up(m, question, none);
        if (!number || !m->is_known[number]) return m->asked = number, m->was_freed = was_freed, WANTS_ANSWER;
        give(m, row, number);
    }
    return DONE;
}

// Takes the answer that `forward_rows` wanted, and goes on.
int64_t answer_and_go_on(struct memo *m, int64_t series, int64_t pod, int64_t service, int64_t is_kept) {
    struct answer *answer = &m->answers[m->asked];
    answer->series = series, answer->pod = pod, answer->service = service, m->is_known[m->asked] = is_kept;
    give(m, m->next++, m->asked);
    return forward_rows(m);
}
