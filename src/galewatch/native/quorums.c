// Counts, for each target, the instances that bear a premise out or soon may. See replica/beliefs/foresight.py.

#include "table.h"

int64_t read_near(const struct table *t, const int64_t *slots, int64_t count, int64_t state, int64_t run_min, int64_t *out);

struct counted {
    int32_t rows, target;  // How many of an instance's rows were counted, and for which target.
};

struct quorums {
    const struct table *table;
    const int64_t *targets;  // By instance. Negative if it has none.
    struct counted *counted;  // By instance.
    int64_t *counts;  // By target.
    int64_t instances, state;
    double share;  // More than this share of a target's instances are enough,
    int64_t few_max;  // and so are more than this many.
};

static inline bool has_enough(const struct quorums *q, const int64_t *totals, int64_t target) {
    return q->counts[target] > q->few_max || q->counts[target] > (int64_t)(q->share * totals[target]);
}

// Counts some instances again, each once, and lists the targets of those whose target has enough or had until now.
// `totals` has each target's instances. Returns how many it listed, or -1 for a slot that is out of range.
int64_t recount(const struct quorums *q, const int64_t *slots, int64_t count, const int64_t *totals, int64_t *out) {
    for (int64_t at = 0; at < count; at++) {
        if ((uint64_t)slots[at] >= (uint64_t)q->instances) return -1;
        const int64_t target = q->targets[slots[at]];
        out[at] = target >= 0 && has_enough(q, totals, target);
    }
    for (int64_t at = 0, near; at < count; at++) {
        struct counted *old = &q->counted[slots[at]];
        const int64_t target = q->targets[slots[at]];
        if (old->rows) q->counts[old->target] -= old->rows;
        read_near(q->table, &slots[at], 1, q->state, q->table->hint_run, &near);
        *old = (struct counted){target >= 0 ? near : 0, target};
        if (old->rows) q->counts[target] += near;
    }
    int64_t listed = 0;
    for (int64_t at = 0; at < count; at++) {
        const int64_t target = q->targets[slots[at]];
        if (out[at] || (target >= 0 && has_enough(q, totals, target))) out[listed++] = target;
    }
    return listed;
}
