/** Calls `listener` in a microtask, so that it can neither reenter nor interrupt the caller. Its error is uncaught. */
export function notifyListener<T>(listener: ((update: T) => void) | undefined, update: NoInfer<T>): void {
  if (listener) queueMicrotask(() => listener(update));
}
