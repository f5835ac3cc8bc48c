// Preact and htm, which index.html loads. A value in a template becomes text or an attribute, and never markup.

export const { createContext, render } = preact;
export const { useContext, useEffect, useErrorBoundary, useLayoutEffect, useMemo, useRef, useState } = preactHooks;
export const html = htm.bind(preact.h);

// What every view may use: `me`, `status`, `overview`, `may(role)` and `order(details)`. The shell provides it.
export const Shared = createContext();
export const useShared = () => useContext(Shared);
