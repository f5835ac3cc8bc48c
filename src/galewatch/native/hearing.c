// Which series are still heard, and so which hosts. native/hearing.py says how the counts are used.

#include <stddef.h>

#include "table.h"

enum { ROWS_AT_ONCE = 128, SLOTS_AT_ONCE = 16 };

// The first slot from this one on that has a row or a record, or else `end`. A shard has a slot for each of the
// fleet's hosts, and rows only for its own, so empty slots are passed over many at a time.
static inline int64_t next_occupied(const struct table *t, int64_t slot, int64_t end) {
    while (slot < end && !(t->first[slot] | t->record_of[slot])) {
        for (slot++; slot % SLOTS_AT_ONCE == 0 && slot + SLOTS_AT_ONCE <= end; slot += SLOTS_AT_ONCE) {
            uint32_t any = 0;
            for (int at = 0; at < SLOTS_AT_ONCE; at++) any |= t->first[slot + at] | t->record_of[slot + at];
            if (any) break;
        }
    }
    return slot;
}

int64_t list_occupied(const struct table *t, int64_t *out) {
    int64_t count = 0;
    for (int64_t slot = 0; (slot = next_occupied(t, slot, t->slots)) < t->slots; slot++) out[count++] = slot;
    return count;
}

// The newest `ts` of each series, alerts aside, or -infinity. An ended row counts as dated `ended_ts` at most.
// A row counts only if it has reported for `lasted_s` without a pause.
int64_t read_sampled(const struct table *t, const int64_t *slots, int64_t count, double ended_ts, double lasted_s, double *out) {
    for (int64_t at = 0; at < count; at++) {
        // Rows that are asked for together wait for memory together.
        for (int64_t one = at; at % ROWS_AT_ONCE == 0 && one < at + ROWS_AT_ONCE && one < count; one++) {
            __builtin_prefetch(&t->record_of[slots[one]]);
            prefetch_row(t, slots[one], lasted_s ? offsetof(struct row, since) : offsetof(struct row, born));
        }
        out[at] = series_of(t, slots[at])->sampled && !lasted_s ? series_of(t, slots[at])->sampled : -INFINITY;
        const struct calm_row *calm = lasted_s ? NULL : calm_row_of(t, slots[at]);
        if (calm) out[at] = larger(out[at], calm->heard);
        else FOR_ROWS(row, t, slots[at])
            if (ORIGIN(row->variant) != ALERT && (!lasted_s || row->heard >= row->resumed + lasted_s))
                out[at] = larger(out[at], row->flags & ENDED ? smaller(row->heard, ended_ts) : row->heard);
    }
    return count;
}

enum { NEVER_HEARD, ONCE_HEARD, STILL_HEARD };

// A calm row is live until its slot is due, so nothing need be read of it.
static inline bool is_surely_heard(const struct table *t, int64_t slot, double time) {
    return t->first[slot] & CALM_MARK && t->due[slot] >= time;
}

// Marks each series by whether `read_sampled` finds a sample, and one within the silence limit of `time`.
int64_t read_hearing(const struct table *t, const int64_t *slots, int64_t count, double ended_ts, double time, uint8_t *out) {
    int64_t unsure[ROWS_AT_ONCE], places[ROWS_AT_ONCE];
    double sampled[ROWS_AT_ONCE];
    for (int64_t at = 0; at < count;) {
        int64_t found = 0;
        for (; at < count && found < ROWS_AT_ONCE; at++)
            out[at] = STILL_HEARD, unsure[found] = slots[at], places[found] = at, found += !is_surely_heard(t, slots[at], time);
        read_sampled(t, unsure, found, ended_ts, 0, sampled);
        while (found--)
            if (sampled[found] + t->rule.unknown_after_s < time) out[places[found]] = sampled[found] > -INFINITY ? ONCE_HEARD : NEVER_HEARD;
    }
    return count;
}

// By host: how many of its series have each mark, and the greatest of those marks.
struct hosts_heard {
    int64_t count;
    struct {
        uint32_t once, still;
    } *series;
    uint8_t *marks;
};

static void count_series(struct hosts_heard *hosts, int64_t host, int mark, int change) {
    if (mark == NEVER_HEARD || host < 0 || host >= hosts->count) return;
    *(mark == STILL_HEARD ? &hosts->series[host].still : &hosts->series[host].once) += change;
    hosts->marks[host] = hosts->series[host].still ? STILL_HEARD : hosts->series[host].once ? ONCE_HEARD : NEVER_HEARD;
}

// Whether a series may get another mark with no call of `unsettle`, and before its slot is due.
static bool may_turn_unnoticed(const struct table *t, int64_t slot, int mark, double time) {
    if (mark != STILL_HEARD) return t->first[slot];
    return t->record_of[slot] && series_of(t, slot)->sampled + t->rule.unknown_after_s >= time;
}

// Brings the counts up to date with one table, of which it reads only the blocks that are unsettled or due.
// `marks` and `counted_hosts` say how each slot was counted. `owners` has each slot's host. Both of those are
// null in a table of hosts.
int64_t hear_hosts(
    struct table *t, struct hosts_heard *hosts, uint8_t *marks, int32_t *counted_hosts, const int64_t *owners,
    int64_t slot_count, double ended_ts, double time
) {
    for (int64_t block = 0, start = 0; start < slot_count; block++, start += SLOTS_PER_BLOCK) {
        if (!t->unsettled[block] && t->blocks_due[block] >= time) continue;
        int64_t slots[SLOTS_PER_BLOCK], count = 0;
        uint8_t now[SLOTS_PER_BLOCK];
        for (int64_t slot = start; slot < start + SLOTS_PER_BLOCK && slot < slot_count; slot++)
            slots[count] = slot, count += (t->first[slot] | t->record_of[slot] | marks[slot]) != 0;
        read_hearing(t, slots, count, ended_ts, time, now);
        t->unsettled[block] = false;
        for (int64_t at = 0; at < count; at++) {
            const int64_t slot = slots[at], host = owners ? owners[slot] : slot, was = owners ? counted_hosts[slot] : slot;
            t->unsettled[block] |= may_turn_unnoticed(t, slot, now[at], time);
            if (now[at] == marks[slot] && host == was) continue;
            count_series(hosts, was, marks[slot], -1), count_series(hosts, host, now[at], 1);
            marks[slot] = now[at];
            if (owners) counted_hosts[slot] = host;
        }
    }
    return 0;
}
