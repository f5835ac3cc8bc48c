// Counts, for each target, the instances that bear a premise out or soon may. See replica/beliefs/foresight.py.

#include "table.h"

int64_t read_near(const struct table *t, const int64_t *slots, int64_t count, int64_t state, int64_t run_min, int64_t *out);

struct counted {
    int16_t near, agreeing;  // How many of an instance's rows were counted,
    int32_t target;  // and for which target.
};

struct quorums {
    const struct table *table;
    const int64_t *targets;  // By instance. Negative if it has none.
    struct counted *counted;  // By instance.
    int32_t *near, *agreeing;  // By target. The rows that are in the state are counted in both.
    int64_t instances, state;
    double share;  // More than this share of a target's instances are enough,
    int64_t few_max;  // and so are more than this many.
};

static inline bool has_enough(const struct quorums *q, int64_t total, int64_t target) {
    return q->near[target] > q->few_max || q->near[target] > (int64_t)(q->share * total);
}

// Whether none of a target's `total` instances bears the premise out, and too few are about to.
int64_t is_far(const struct quorums *q, int64_t target, int64_t total) {
    return !q->agreeing[target] && !has_enough(q, total, target);
}

// Counts some instances again, each once, and lists the targets of those whose target has enough or had until now.
// Each is doubled, with 1 added if it had enough already and the instance counts for no less than it did.
// `totals` has each target's instances. Returns how many it listed, or -1 for a slot that is out of range.
int64_t recount(const struct quorums *q, const int64_t *slots, int64_t count, const int64_t *totals, int64_t *out) {
    enum { HAD_ENOUGH = 1, HAS_FALLEN = 2 };
    for (int64_t at = 0; at < count; at++) {
        if ((uint64_t)slots[at] >= (uint64_t)q->instances) return -1;
        const int64_t target = q->targets[slots[at]];
        out[at] = target >= 0 && has_enough(q, totals[target], target) ? HAD_ENOUGH : 0;
    }
    for (int64_t at = 0, near, agreeing; at < count; at++) {
        struct counted *its = &q->counted[slots[at]];
        const int64_t target = q->targets[slots[at]];
        if (its->near) q->near[its->target] -= its->near, q->agreeing[its->target] -= its->agreeing;
        read_near(q->table, &slots[at], 1, q->state, q->table->hint_run, &near);
        read_near(q->table, &slots[at], 1, q->state, INT64_MAX, &agreeing);
        if (near < its->near || agreeing < its->agreeing) out[at] |= HAS_FALLEN;
        *its = (struct counted){target >= 0 ? near : 0, agreeing, target};
        if (its->near) q->near[target] += near, q->agreeing[target] += agreeing;
    }
    int64_t listed = 0;
    for (int64_t at = 0; at < count; at++) {
        const int64_t target = q->targets[slots[at]], was = out[at];
        if (was & HAD_ENOUGH || (target >= 0 && has_enough(q, totals[target], target)))
            out[listed++] = 2 * target + (was == HAD_ENOUGH);
    }
    return listed;
}
