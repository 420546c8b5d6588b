import { type Genesis, parseGenesis } from "../chain/genesis.js";
import { describeError, UnavailableError } from "../errors.js";
import { createChildController, waitForDelay } from "../network/abort.js";
import { normalizeEndpoints } from "../network/endpoints.js";
import { fetchBytes } from "../network/http.js";

/** A further endpoint is asked after at most this time, so that a slow link carries few copies of the genesis. */
const HEDGE_DELAY_MS = 1000;
const DEFAULT_TIMEOUT_MS = 30_000;

/** Returns the genesis with `chainId`, in hexadecimal. With null, it trusts the first endpoint that answers. */
export async function fetchGenesis(
  endpoints: readonly string[],
  chainId: string | null,
  timeoutMs = DEFAULT_TIMEOUT_MS,
): Promise<Genesis> {
  const urls = normalizeEndpoints(endpoints);
  const controller = createChildController(AbortSignal.timeout(timeoutMs));
  const hedgeDelayMs = Math.min(HEDGE_DELAY_MS, timeoutMs / (urls.length + 1));
  const attempts = urls.map(async (url, index) => {
    await waitForDelay(index * hedgeDelayMs, controller.signal);
    try {
      const bytes = await fetchBytes(`${url}/v1/genesis`, controller.signal);
      return parseGenesis(new TextDecoder().decode(bytes), chainId ?? undefined);
    } catch (error) {
      throw new UnavailableError(url, { cause: error });
    }
  });
  try {
    return await Promise.any(attempts);
  } catch (error) {
    throw new UnavailableError((error as AggregateError).errors.map(describeError).join("; "));
  } finally {
    controller.abort();
  }
}
