/** Returns a controller that any of `parents` aborts too. The caller must abort it, which removes its listeners. */
export function createChildController(...parents: (AbortSignal | undefined)[]): AbortController {
  const controller = new AbortController();
  for (const parent of parents) {
    if (!parent) continue;
    const removeListener = addAbortListener(parent, () => controller.abort(parent.reason));
    addAbortListener(controller.signal, removeListener);
  }
  return controller;
}

/** Node.js warns about a signal with more than ten listeners, so each signal gets one that calls a set of them. */
const listenersBySignal = new WeakMap<AbortSignal, Set<() => void>>();

/** Calls `listener` once `signal` is aborted, which can be at once. Returns a function that removes it. */
export function addAbortListener(signal: AbortSignal, listener: () => void): () => void {
  const listeners = listenersBySignal.get(signal) ?? new Set();
  if (!listenersBySignal.has(signal)) {
    listenersBySignal.set(signal, listeners);
    signal.addEventListener("abort", () => listeners.forEach((callback) => callback()));
  }
  if (signal.aborted) listener();
  else listeners.add(listener);
  return () => listeners.delete(listener);
}

/** Resolves after `delayMs`, or as soon as `signal` is aborted. */
export function waitForDelay(delayMs: number, signal: AbortSignal): Promise<void> {
  const controller = createChildController(signal);
  const timer = setTimeout(() => controller.abort(), delayMs);
  return new Promise((resolve) => {
    addAbortListener(controller.signal, () => {
      clearTimeout(timer);
      resolve();
    });
  });
}
