// Single sign-on, by the code flow with PKCE. The gateway exchanges the code, since this page may call nobody else.

import { post, withQuery } from "./api.js";

const PENDING = "sign-on";

const base64url = (bytes) => btoa(String.fromCharCode(...new Uint8Array(bytes))).replaceAll("+", "-").replaceAll("/", "_").replaceAll("=", "");
const randomText = () => base64url(crypto.getRandomValues(new Uint8Array(32)));
const redirectUri = () => location.origin + location.pathname;

// Leaves this page for the issuer's. `how` is the answer to GET /v1/login.
export async function beginSignOn(how) {
  const pending = { state: randomText(), verifier: randomText(), place: location.hash };
  sessionStorage.setItem(PENDING, JSON.stringify(pending));
  const challenge = base64url(await crypto.subtle.digest("SHA-256", new TextEncoder().encode(pending.verifier)));
  const address = new URL(how.authorization_endpoint);
  location.assign(withQuery(address.origin + address.pathname, {
    ...Object.fromEntries(address.searchParams), response_type: "code", client_id: how.client_id, scope: how.scope,
    redirect_uri: redirectUri(), state: pending.state, code_challenge: challenge, code_challenge_method: "S256",
  }));
}

// Returns a token if the issuer has just sent the person back, and otherwise null.
export async function finishSignOn() {
  const answer = new URLSearchParams(location.search), pending = JSON.parse(sessionStorage.getItem(PENDING));
  if (!answer.has("state")) return null;
  sessionStorage.removeItem(PENDING);
  history.replaceState(null, "", redirectUri() + (pending?.place ?? ""));
  if (answer.get("state") !== pending?.state) throw new Error("this tab did not begin that sign-in");
  if (!answer.has("code")) throw new Error(`the issuer says ${answer.get("error_description") ?? answer.get("error")}`);
  const login = { code: answer.get("code"), code_verifier: pending.verifier, redirect_uri: redirectUri() };
  return (await post("/v1/login", login, null)).token;
}
