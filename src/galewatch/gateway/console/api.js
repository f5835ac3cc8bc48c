// Requests to the machine that served the page. The token lasts as long as the tab.

const PATIENCE_MS = 10000;

export const token = {
  get: () => sessionStorage.getItem("token"),
  set: (value) => sessionStorage.setItem("token", value),
  forget: () => sessionStorage.removeItem("token"),
};

export class Refused extends Error {
  constructor(status, { error, message }) {
    super(message);
    this.status = status;
    this.code = error;
  }
}

async function request(path, options, more = {}) {
  const headers = { Authorization: `Bearer ${encodeURI(token.get())}`, "Content-Type": "application/json", ...more };
  const response = await fetch(path, { headers, signal: AbortSignal.timeout(PATIENCE_MS), ...options });
  if (!response.ok) throw new Refused(response.status, await response.json().catch(() => ({ message: `HTTP ${response.status}` })));
  return response;
}

export const get = async (path) => (await request(path)).json();
// An order names the generation that the page shows, so that it cannot apply to a cluster recovered since.
export const post = (path, body, generation) =>
  request(path, { method: "POST", body: JSON.stringify(body) }, generation === null ? {} : { "Galewatch-Generation": generation });

export async function getLines(path) {
  const text = await (await request(path)).text();
  return text.split("\n").filter(Boolean).map((line) => JSON.parse(line));
}
