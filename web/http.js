export const REQUEST_TIMEOUT_MS = 3000;

export async function fetchJson(path) {
  const response = await fetch(path, { cache: "no-store", signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
  if (!response.ok) throw Object.assign(new Error(`HTTP ${response.status} for ${path}`), { status: response.status });
  return response.json();
}

// A hidden tab gets no animation frames, so a loop that waits here stops while the tab is hidden.
export function waitWhileVisible(delayMs) {
  return new Promise((resolve) => setTimeout(() => requestAnimationFrame(resolve), delayMs));
}
