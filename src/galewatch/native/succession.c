// succession.h for facts, which Python keeps.

#include "succession.h"

int64_t read_succession(const struct handover *h) { return succession(h); }

int64_t read_away_until(const struct scrapes *s, double ended_ts, double silence_s, double *out) {
    *out = away_until(s, ended_ts, silence_s);
    return 1;
}
