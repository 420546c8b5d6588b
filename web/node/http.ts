/** A request fails after this long without a byte, so a large response still arrives over a slow link. */
export const IDLE_TIMEOUT_MS = 3000;

export class HttpError extends Error {
  constructor(
    path: string,
    readonly status: number,
  ) {
    super(`HTTP ${status} for ${path}`);
  }
}

/** The page trusts its node, so nothing checks that the response is a `T`. */
export async function fetchJson<T>(path: string): Promise<T> {
  const controller = new AbortController();
  const startTimer = () => setTimeout(() => controller.abort(), IDLE_TIMEOUT_MS);
  let timer = startTimer();
  const progress = new TransformStream<Uint8Array, Uint8Array>({
    transform(chunk, output) {
      clearTimeout(timer);
      timer = startTimer();
      output.enqueue(chunk);
    },
  });
  try {
    const response = await fetch(path, { cache: "no-store", signal: controller.signal });
    if (!response.ok) throw new HttpError(path, response.status);
    return (await new Response(response.body?.pipeThrough(progress)).json()) as T;
  } finally {
    clearTimeout(timer);
  }
}
