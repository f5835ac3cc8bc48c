// Where the page starts: signing in and out.

import { get, session } from "./api.js";
import { Health, Outage } from "./health.js";
import { usePoll } from "./poll.js";
import { Shell } from "./shell.js";
import { beginSignOn, finishSignOn } from "./sign_on.js";
import { html, render, useEffect, useRef, useState } from "./ui.js";

const TOKEN_CHARACTERS_MAX = 1000;

function flawOf(token) {
  if (!token) return "it is empty";
  if (token.length > TOKEN_CHARACTERS_MAX) return `it has ${token.length} characters`;
  return /[^!-~]/.test(token) && "a token has only ASCII characters, and no spaces";
}

function SignIn({ cause, onSignIn }) {
  const [message, setMessage] = useState(cause);
  const [isChecking, setChecking] = useState(false);
  // Checking a token takes a quorum. Without one, the machine still tells a token that it knows about a stop.
  const [unchecked, setUnchecked] = useState();
  const { data: status, error, isCurrent } = usePoll((read) => read("/v1/status", {}, unchecked), [unchecked], 2000);
  const field = useRef();
  useEffect(() => {
    document.title = "Galewatch";
    field.current.focus();
  }, []);

  useEffect(() => void (unchecked && isCurrent && status.ready && setMessage("The cluster is back: sign in again.")), [status?.ready]);

  const [how, setHow] = useState();
  useEffect(() => {
    get("/v1/login").then(setHow, () => setHow(null));
    finishSignOn()
      .then(async (token) => token && onSignIn({ token, ...(await get("/v1/whoami", {}, token)) }))
      .catch((refusal) => setMessage(`Refused: ${refusal.message}.`));
  }, []);

  async function submit(event) {
    event.preventDefault();
    const token = field.current.value.trim();
    field.current.value = "";
    if (flawOf(token)) return setMessage(`That is no token: ${flawOf(token)}.`);
    setMessage("");
    setChecking(true);
    try {
      onSignIn({ token, ...(await get("/v1/whoami", {}, token)) });
    } catch (refusal) {
      const isJudged = refusal.status < 500;
      if (!isJudged) field.current.value = token;
      setUnchecked(isJudged ? undefined : token);
      setMessage(`${isJudged ? "Refused" : "The token cannot be checked now"}: ${refusal.message}.`);
      setChecking(false);
    }
  }

  return html`<form id="sign-in" class="card" onSubmit=${submit}>
    <div class="heading"><h1 class="grow">Galewatch</h1><${Health} status=${status} error=${error} /></div>
    <label>Token <input id="token" ref=${field} type="password" autocomplete="current-password" /></label>
    <p class="quiet">One that may read, approve or operate. The first is in the cluster's client.json.</p>
    <button class="primary" disabled=${isChecking}>${isChecking ? "Checking…" : "Sign in"}</button>
    ${how?.authorization_endpoint && html`<button type="button" id="sign-on" onClick=${() => beginSignOn(how)}>Use single sign-on</button>`}
    <p id="sign-in-error" class="bad" role="alert">${message}</p>
    ${unchecked && isCurrent && html`<div class="warnings"><div id="banners" role="alert">
      <${Outage} stops=${status.stops} isCutOff=${!status.ready} />
    </div></div>`}
  </form>`;
}

// Signing out removes the shell, and with it every dialog, message and poll.
function Console() {
  const [{ me, cause }, setState] = useState({ me: session.get() });
  const become = (next, why) => {
    session.set(next);
    setState({ me: next, cause: why });
  };
  return me
    ? html`<${Shell} me=${me} signOut=${(why) => become(null, why)} />`
    : html`<${SignIn} cause=${cause} onSignIn=${become} />`;
}

render(html`<${Console} />`, document.getElementById("app"));
