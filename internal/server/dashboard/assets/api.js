// Requests to the operator API. Paths are relative, so they keep the secret prefix of lumen ui.

const REQUEST_TIMEOUT_MS = 8000;

async function fetchJSON(path) {
  const response = await fetch(`v1/${path}`, { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
  if (response.ok) return response.json();
  const failure = await response.json().catch(() => ({ error: `HTTP status ${response.status}` }));
  throw new Error(failure.error);
}

// A Poller keeps the latest answer for a path. A failure keeps the earlier data. The next request follows the
// previous answer, so a slow node gets fewer, and a hidden page sends none.
class Poller {
  data = null;
  error = null;
  #path = null;
  #timer;
  #requestCount = 0;

  constructor(intervalMs, handleUpdate) {
    Object.assign(this, { intervalMs, handleUpdate });
    document.addEventListener('visibilitychange', () => document.hidden || this.#poll());
  }

  // follow changes the path. null stops the requests.
  async follow(path) {
    if (path === this.#path) return;
    [this.#path, this.data, this.error] = [path, null, null];
    await this.#poll();
  }

  refresh() { return this.#poll(); }

  async #poll() {
    clearTimeout(this.#timer);
    const requestNumber = ++this.#requestCount;
    if (!this.#path) return;
    const result = await fetchJSON(this.#path).then((data) => ({ data, error: null }), (error) => ({ error: error.message }));
    if (requestNumber !== this.#requestCount) return;
    Object.assign(this, result);
    this.#timer = setTimeout(() => document.hidden || this.#poll(), this.error ? Math.min(this.intervalMs, 2000) : this.intervalMs);
    this.handleUpdate();
  }
}
