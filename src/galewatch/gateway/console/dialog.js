// Every order goes through one dialog, which asks for a reason and says what came of it.

import { post } from "./api.js";
import { refreshAll } from "./poll.js";
import { html, useEffect, useLayoutEffect, useRef, useState } from "./ui.js";

// Longer than the half second within which systems count two taps as a double one.
const ARMED_AFTER_MS = 700;
const TAKEN_SHOWN_MS = 4000;
const OVERTAKEN = "Nothing was lifted or changed: someone has set this again since you opened the dialog. Go back and look.";

let openings = 0;

// `order` takes these:
//   title, path
//   body       fixed when the dialog opens, so that its `prefix` is that of the stop or hold that the person saw
//   fields     more inputs, and `read(values)`, which gives what they add to the body
//   shortfall  says from the answer what an order that was taken has not achieved
export function useOrders(generation) {
  const [open, setOpen] = useState(null);
  const [notes, setNotes] = useState([]);
  const [taken, setTaken] = useState(null);
  useEffect(() => {
    const timer = setTimeout(() => setTaken(null), TAKEN_SHOWN_MS);
    return () => clearTimeout(timer);
  }, [taken]);
  return {
    order: (details) => setOpen({ ...details, key: ++openings }),
    dialog: open && html`<${Dialog} ...${open} generation=${generation} onTaken=${() => setTaken(open)}
      onClose=${() => setOpen((now) => (now === open ? null : now))}
      onNote=${(text) => setNotes((all) => [...all, { text: `“${open.title}” ${text}` }])} />`,
    messages: html`
      <div id="late-failures" role="alert">${notes.map((note) => html`<p data-state="down">
        <span class="grow">${note.text}</span>
        <button onClick=${() => setNotes((all) => all.filter((one) => one !== note))}>Dismiss</button>
      </p>`)}</div>
      <div role="status">${taken && html`<span class="toast">The order was taken.</span>`}</div>`,
  };
}

function Dialog({ title, path, body, fields, read, shortfall, generation, onClose, onTaken, onNote }) {
  const dialog = useRef(), secondTap = useRef();
  const [isArmed, setArmed] = useState(false);
  const [isSending, setSending] = useState(false);
  const [trouble, setTrouble] = useState("");
  // A button may appear under the finger that opened the dialog, and Enter both opens and confirms. So the second
  // half of a double tap or key press must do nothing. Someone who types a reason has seen the dialog.
  useLayoutEffect(() => {
    dialog.current.showModal();
    const timer = setTimeout(() => setArmed(true), ARMED_AFTER_MS);
    return () => clearTimeout(timer);
  }, []);

  async function send(event) {
    event.preventDefault();
    const values = Object.fromEntries(new FormData(event.target));
    setSending(true);
    setTrouble("");
    let cause;
    try {
      const answer = await post(path, { ...body, ...read?.(values), reason: values.reason }, generation);
      cause = shortfall?.(answer);
      if (answer.held && answer.note) onNote(`It was taken: ${answer.note}`);
    } catch (error) {
      cause = error.code === "stale" ? OVERTAKEN
        : error.status < 500 ? `Refused: ${error.message}.`
        : `It may or may not have taken effect: ${error.message}.`;
    }
    refreshAll();
    await secondTap.current;
    setSending(false);
    if (!cause) {
      onTaken();
      dialog.current?.close();
    } else if (dialog.current?.open) setTrouble(cause);
    else onNote(cause);
  }

  // If the dialog closed at once, the second half of a double tap would land on whatever lies under it.
  const expectSecondTap = () => (secondTap.current = new Promise((resolve) => setTimeout(resolve, ARMED_AFTER_MS)));
  // An Enter that repeats has been held since it opened the dialog.
  const ignoreHeldEnter = (event) => event.repeat && event.key === "Enter" && event.preventDefault();
  return html`<dialog id="confirm" ref=${dialog} aria-labelledby="confirm-title" onClose=${onClose} onKeyDown=${ignoreHeldEnter}>
    <form onSubmit=${send}>
      <h2 id="confirm-title">${title}</h2>
      ${fields}
      <label>Reason, for the log
        <input id="reason" name="reason" maxlength="1000" autocomplete="off" autofocus=${!fields} onInput=${() => setArmed(true)} />
      </label>
      <p id="confirm-error" class="bad" role="alert">${trouble}</p>
      <div class="buttons">
        <button type="button" id="confirm-back" disabled=${!isArmed} onClick=${() => dialog.current.close()}>Go back</button>
        <button class="primary" id="confirm-send" disabled=${!isArmed || isSending} onClick=${(event) => event.detail && expectSecondTap()}>${isSending ? "Sending…" : "Confirm"}</button>
      </div>
    </form>
  </dialog>`;
}
