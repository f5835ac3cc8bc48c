// Gathers a target's samples: the newest few come with each answer about it, and earlier ones from the log.

import { get } from "./api.js";
import { useEffect, useMemo, useRef, useState } from "./ui.js";

const KEPT_MAX = 5000; // For each series.
const PAUSE_MS = 15000;

export const seriesKey = ({ signal, service, host, labels }) => JSON.stringify([signal, service, host, Object.entries(labels ?? {}).sort()]);

export function useSamples(why) {
  const kept = useRef({ lines: new Map(), heardAt: Date.now(), pauses: 0 }).current;
  const [past, setPast] = useState({ isReading: true });

  function add(series, samples) {
    const key = seriesKey(series);
    const byPosition = new Map([...(kept.lines.get(key) ?? []), ...samples].map((sample) => [sample.position, sample]));
    kept.lines.set(key, [...byPosition.values()].sort((a, b) => a.ts - b.ts).slice(-KEPT_MAX));
  }

  async function readBack(before) {
    setPast({ before, isReading: true });
    try {
      const found = await get("/v1/samples", { target: why.target, of: why.of, before });
      for (const series of found.series) add(series, series.samples);
      setPast({ before: found.before, hasMore: Boolean(found.before) });
    } catch (error) {
      setPast({ before, hasMore: true, error });
    }
  }

  useMemo(() => {
    // After a pause, as in a hidden tab, a line would run straight across samples that were never fetched.
    if (Date.now() - kept.heardAt > PAUSE_MS) {
      kept.lines.clear();
      kept.pauses++;
    }
    kept.heardAt = Date.now();
    for (const series of Object.values(why.conditions).flatMap((condition) => condition.series)) add(series, series.recent);
  }, [why]);
  useEffect(() => void readBack(), [kept.pauses]);

  return { ...past, of: (series) => kept.lines.get(seriesKey(series)) ?? [], readEarlier: () => readBack(past.before) };
}
