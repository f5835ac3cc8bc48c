// Keeps what a view shows up to date, and says when it cannot.

import { get } from "./api.js";
import { useLayoutEffect, useState } from "./ui.js";

// A gateway itself waits 1 s for a process that hangs, and must not look silent for that.
const SLOW_MS = 2000;
export const SLOW = new Error("this machine has yet to answer");

export const refreshAll = () => dispatchEvent(new Event("refresh"));
document.addEventListener("visibilitychange", refreshAll);

// Calls `load(read, lastData)` again and again, where `read` is like `get`. It starts over when `inputs` change.
// After a failure the last `data` stays, beside an `error`. `isCurrent` is false while it is of earlier inputs.
// A hidden tab asks for nothing, unless `evenHidden` is set.
export function usePoll(load, inputs, everyMs, { evenHidden = false } = {}) {
  const key = JSON.stringify(inputs);
  const [state, setState] = useState({});
  useLayoutEffect(() => {
    let isLive = true, isDue = false, wake = () => {}, data;
    const fail = (error) => isLive && setState((last) => ({ ...last, error }));
    const refresh = () => wake((isDue = true));
    function read(path, query, token) {
      const timer = setTimeout(() => fail(SLOW), SLOW_MS);
      return get(path, query, token).finally(() => clearTimeout(timer));
    }
    async function keepLoading() {
      while (isLive) {
        isDue = false;
        try {
          if (evenHidden || !document.hidden || !data) data = await load(read, data);
          if (isLive) setState({ key, data });
        } catch (error) {
          fail(error);
        }
        if (!isDue) await new Promise((resolve) => setTimeout((wake = resolve), everyMs));
      }
    }
    addEventListener("refresh", refresh);
    keepLoading();
    return () => {
      isLive = false;
      removeEventListener("refresh", refresh);
    };
  }, [key]);
  return { data: state.data, error: state.error, isCurrent: state.key === key };
}
