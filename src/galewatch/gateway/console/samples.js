// Gathers a target's samples. Each series' last few come with every answer about it, and the rest from the log.
// A sample `follows` if none is missing between it and the one before. A plot joins only those.

import { get } from "./api.js";
import { useEffect, useMemo, useRef, useState } from "./ui.js";

const KEPT_MAX = 5000; // For each series.

export const seriesKey = ({ signal, service, host, instance, labels }) => JSON.stringify([signal, service, host, instance, Object.entries(labels ?? {}).sort()]);

export function useSamples(why) {
  const kept = useRef({ lines: new Map(), gapAfter: Infinity, isFilling: false }).current;
  const [past, setPast] = useState({ isReading: true });
  const of = (series) => kept.lines.get(seriesKey(series)) ?? [];
  const read = (range) => get("/v1/samples", { target: why.target, of: why.of, ...range });

  function add(series, run, firstFollows) {
    const known = new Map(of(series).map((sample) => [sample.position, sample]));
    run.forEach((sample, at) =>
      known.set(sample.position, { ...sample, follows: at > 0 || firstFollows || Boolean(known.get(sample.position)?.follows) }));
    kept.lines.set(seriesKey(series), [...known.values()].sort((a, b) => a.ts - b.ts).slice(-KEPT_MAX));
  }

  async function readBack(before) {
    setPast({ before, isReading: true });
    try {
      const found = await read({ before });
      for (const series of found.series) add(series, series.samples, true);
      setPast({ before: found.before, hasMore: Boolean(found.before) });
    } catch (error) {
      setPast({ before, hasMore: true, error });
    }
  }

  // A fast series outruns the polls, and so does any in a hidden tab. What cannot be read stays a visible gap.
  async function fillGap() {
    const after = kept.gapAfter;
    Object.assign(kept, { gapAfter: Infinity, isFilling: true });
    const found = await read({ after }).catch(() => ({ series: [] }));
    for (const series of found.series) add(series, series.samples, !found.before);
    kept.isFilling = false;
    setPast((last) => ({ ...last }));
  }

  useMemo(() => {
    for (const series of Object.values(why.conditions).flatMap((condition) => condition.series)) {
      const newest = of(series).at(-1)?.position;
      if (newest < series.recent[0]?.position) kept.gapAfter = Math.min(kept.gapAfter, newest);
      add(series, series.recent, false);
    }
    if (kept.gapAfter < Infinity && !kept.isFilling) fillGap();
  }, [why]);
  useEffect(() => void readBack(), []);

  return { ...past, of, readEarlier: () => readBack(past.before) };
}
