// Requests to the machine that served the page. The token lasts as long as the tab.

const PATIENCE_MS = 10000;

export const session = {
  get: () => JSON.parse(sessionStorage.getItem("session")),
  set: (value) => sessionStorage.setItem("session", JSON.stringify(value)),
};

// Leaves out empty values.
export function withQuery(path, query = {}) {
  const text = String(new URLSearchParams(Object.entries(query).filter(([, value]) => value)));
  return text ? `${path}?${text}` : path;
}

// An error has a `status` and a `code` only if the machine answered.
async function request(path, { token = session.get()?.token, headers, ...options }) {
  let response, text;
  try {
    response = await fetch(path, {
      headers: { Authorization: `Bearer ${token}`, ...headers }, signal: AbortSignal.timeout(PATIENCE_MS), ...options,
    });
    text = await response.text();
  } catch {
    throw new Error("this machine does not answer");
  }
  const type = response.headers.get("Content-Type") ?? "";
  if (!response.ok) {
    const { error, message = `HTTP ${response.status}` } = type.includes("/json") ? JSON.parse(text) : {};
    throw Object.assign(new Error(message), { status: response.status, code: error });
  }
  return type.includes("ndjson") ? text.split("\n").filter(Boolean).map((line) => JSON.parse(line)) : JSON.parse(text);
}

export const get = (path, query, token) => request(withQuery(path, query), { token });

// An order names the generation that the page shows, so that it cannot apply to a cluster recovered since.
export const post = (path, body, generation) => request(path, {
  method: "POST",
  body: JSON.stringify(body),
  headers: { "Content-Type": "application/json", ...(generation !== null && { "Galewatch-Generation": generation }) },
});

export const actionPath = (id) => `/v1/actions/${encodeURIComponent(id)}`;
