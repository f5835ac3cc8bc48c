// Signing in, polling, and sending orders.

import { get, post, token } from "./api.js";
import { showDecision } from "./decision.js";
import { byId, html } from "./dom.js";
import { chosen, filterFeed, readFeed, showFeed } from "./feed.js";
import { forgetStop, rowsWanted, showHealth, showOverview, showSwitch } from "./overview.js";

const POLL_MS = 1000;
// Longer than the half second within which systems count two taps as a double one.
const CONFIRM_AFTER_MS = 700;
const TOKEN_CHARACTERS_MAX = 1000;
const OVERTAKEN = "Nothing was lifted: someone has set this again since you opened the dialog. Go back and look.";

let generation = null;
let wake = () => {};
let dialogsOpened = 0;

// Asks for a reason, and sends one order. If that fails, the dialog stays open with the cause.
// `body` is fixed when the dialog opens, so its `prefix` is that of the stop or hold that the person saw.
// `shortfall` says from the answer what an order that was taken has not achieved.
function order(title, path, body = {}, shortfall = () => "") {
  const opening = ++dialogsOpened;
  // Every order uses the one dialog, so an answer may touch it only while it still shows this order.
  const isShown = () => opening === dialogsOpened && byId("confirm").open;
  // Confirm may appear under the finger that opened the dialog, and Enter both opens and confirms. So the second
  // half of a double tap or key press must do nothing. Someone who types a reason has seen the dialog.
  const arm = () => {
    clearTimeout(arming);
    if (!isShown()) return;
    byId("reason").oninput = null;
    byId("confirm-send").disabled = false;
  };
  const arming = setTimeout(arm, CONFIRM_AFTER_MS);
  byId("reason").oninput = arm;
  byId("confirm-send").disabled = true;
  byId("confirm-title").textContent = title;
  byId("reason").value = byId("confirm-error").textContent = "";
  byId("confirm-form").onsubmit = async (event) => {
    event.preventDefault();
    byId("confirm-send").disabled = true;
    let cause;
    try {
      cause = shortfall(await (await post(path, { ...body, reason: byId("reason").value }, generation)).json());
    } catch (error) {
      const doubt = error.status < 500 ? "" : ". It may or may not have taken effect.";
      cause = error.code === "stale" ? OVERTAKEN : error.message + doubt;
    }
    if (isShown()) {
      byId("confirm-error").textContent = cause;
      byId("confirm-send").disabled = false;
      if (!cause) byId("confirm").close();
    } else if (cause) showLateFailure(title, cause);
    wake();
  };
  byId("confirm").showModal();
}

function showLateFailure(title, cause) {
  const banner = html("p", { "data-state": "down" }, `The order “${title}” failed: ${cause} `,
    html("button", { click: () => banner.remove() }, "Dismiss"));
  byId("late-failures").append(banner);
}

async function refresh() {
  let status = null;
  try {
    status = await get("/v1/status");
    if (!token.get()) return showHealth(status, null, null);
    const overview = await get(`/v1/overview?limit=${rowsWanted()}`);
    if (!token.get()) return;
    // After a restore, the numbers and positions that this page remembers may stand for other things.
    if (status.ready && (generation ??= status.generation) !== status.generation) return location.reload();
    showHealth(status, overview, null);
    showOverview(status, overview, order, () => wake());
    showSignedIn(true);
    await readFeed(overview.decisions, () => wake());
    showDecision(chosen());
  } catch (error) {
    if (error.status === 401 || error.status === 403) signOut(error.message);
    else showHealth(status, null, error.message);
  } finally {
    // A stop needs only the log, so its button does not wait for an overview.
    byId("sign-out").hidden = byId("switch").hidden = !token.get();
    showSwitch(order);
  }
}

function showSignedIn(signedIn) {
  byId("sign-in").hidden = signedIn;
  byId("sign-out").hidden = byId("switch").hidden = document.querySelector("main").hidden = !signedIn;
}

function signOut(cause) {
  token.forget();
  forgetStop();
  byId("sign-in-error").textContent = cause;
  showSignedIn(false);
}

byId("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  const given = byId("token").value.trim();
  byId("token").value = byId("sign-in-error").textContent = "";
  if (given.length > TOKEN_CHARACTERS_MAX) return signOut(`That is no token: it has ${given.length} characters.`);
  token.set(given);
  wake();
});
byId("sign-out").addEventListener("click", () => signOut(""));
byId("confirm-back").addEventListener("click", () => byId("confirm").close());
byId("confirm").addEventListener("keydown", (event) => {
  if (event.repeat && event.key === "Enter") event.preventDefault(); // It has been held since it opened the dialog.
});
byId("outcome").addEventListener("change", () => {
  filterFeed(byId("outcome").value);
  wake();
});
addEventListener("hashchange", () => {
  showFeed();
  if (token.get()) showDecision(chosen());
});

byId("sign-in").hidden = Boolean(token.get());
byId("sign-out").hidden = byId("switch").hidden = !token.get();
showSwitch(order);
for (;;) {
  await refresh();
  await new Promise((resolve) => setTimeout((wake = resolve), POLL_MS));
}
