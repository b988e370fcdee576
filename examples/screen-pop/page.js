/** @import { CallContext, CallEvent, Snapshot } from "@callswitch/sdk" */
import {
  CallswitchError,
  consumeWithTickets,
  ExactNumber,
  formatJson,
  parseJson,
  TicketCommandClient,
} from "@callswitch/sdk";

/** @typedef {{callId: string, state: string} & Pick<CallContext, "caller" | "queue" | "attributes">} Card */

/** @type {Map<string, Card>} By the id of the agent's leg, which joins and splits do not change. */
const cards = new Map();
let agentId = "";
/** @type {TicketCommandClient | undefined} */
let commands;

addEventListener("error", (event) => showStatus(`Stopped: ${event.message}`));
addEventListener("click", ({ target }) => {
  if (target instanceof HTMLButtonElement) void hangUpLeg(target.value);
});

for (;;) {
  // The SDK resumes the stream by itself. A new snapshot is needed only if its offset expires.
  await followEvents().catch((/** @type {unknown} */ error) => {
    cards.clear();
    showCards();
    if (!(error instanceof CallswitchError && error.code === "cursor_expired")) throw error;
    showStatus(`Reconnecting: ${error.message}`);
  });
  await waitForRetry();
}

async function followEvents() {
  const session = /** @type {{agentId: string, urls: string[], snapshot: Snapshot}} */ (
    parseJson(await fetchSession())
  );
  agentId = session.agentId;
  commands ??= new TicketCommandClient({ urls: session.urls, getTicket: () => fetchText("POST", "/command-ticket") });
  for (const call of session.snapshot.calls) storeCall(call.call_id, call);
  showCards();
  await consumeWithTickets(handleEvent, {
    urls: session.urls,
    afterOffset: session.snapshot.offset,
    getTicketPath: () => fetchText("POST", "/ticket"),
    onConnected: () => showStatus(`Connected as ${agentId}`),
    onRetry: (error) => showStatus(`Reconnecting: ${error.message}`),
  }).done;
}

/** @param {string} legId */
async function hangUpLeg(legId) {
  try {
    await commands?.sendLegCommand(legId, { type: "hangup" });
  } catch (error) {
    showStatus(`Not hung up: ${/** @type {Error} */ (error).message}`);
  }
}

function waitForRetry() {
  return new Promise((resolve) => setTimeout(resolve, 1000 + 1000 * Math.random()));
}

/** Retries for as long as an outage lasts. */
async function fetchSession() {
  for (;;) {
    try {
      return await fetchText("GET", "/session");
    } catch (error) {
      showStatus(`Reconnecting: ${/** @type {Error} */ (error).message}`);
      await waitForRetry();
    }
  }
}

/** @param {CallEvent} event */
function handleEvent(event) {
  const legId = event.leg_id ?? "";
  const card = cards.get(legId);
  switch (event.type) {
    case "call.created":
    case "call.joined":
      storeCall(event.call_id, event.data);
      break;
    case "call.resynchronized":
      for (const [id, { callId }] of cards) if (callId === event.call_id) cards.delete(id);
      if (event.data.live) storeCall(event.call_id, /** @type {CallContext} */ (/** @type {unknown} */ (event.data)));
      break;
    case "leg.created":
      for (const other of findCards(event.call_id)) other.caller = event.data.caller;
      if (event.data.agent_id === agentId) cards.set(legId, { ...event.data, callId: event.call_id, state: "created" });
      break;
    case "leg.ringing":
    case "leg.answered":
    case "leg.held":
    case "leg.unheld":
      if (card) card.state = event.type === "leg.unheld" ? "answered" : event.type.replace("leg.", "");
      break;
    case "call.attributes_changed":
      for (const other of findCards(event.call_id))
        other.attributes = { ...other.attributes, ...event.data.attributes };
      break;
    case "call.enqueued":
      for (const other of findCards(event.call_id)) other.queue = event.data.queue;
      break;
    case "leg.hangup":
      cards.delete(legId);
      break;
  }
  showCards();
}

/**
 * @param {string} callId
 * @param {CallContext} context
 */
function storeCall(callId, context) {
  for (const { leg_id, agent_id, state } of context.legs) {
    if (agent_id === agentId) cards.set(leg_id, { ...context, callId, state });
  }
}

/** @param {string} callId */
function findCards(callId) {
  return [...cards.values()].filter((card) => card.callId === callId);
}

function showCards() {
  const main = /** @type {HTMLElement} */ (document.querySelector("main"));
  updateChildren(main, [...cards].map(renderCard));
}

/**
 * Keeps the nodes that are unchanged, and with them the text that the agent has selected.
 * @param {Node} parent
 * @param {Node[]} children
 */
function updateChildren(parent, children) {
  children.forEach((child, index) => {
    const current = parent.childNodes[index];
    if (!current) parent.appendChild(child);
    else if (current instanceof Element && !(current instanceof HTMLButtonElement))
      updateChildren(current, [...child.childNodes]);
    else if (!current.isEqualNode(child)) current.replaceWith(child);
  });
  while (parent.childNodes.length > children.length) parent.lastChild?.remove();
}

/** @param {[legId: string, card: Card]} entry */
function renderCard([legId, { caller = "Unknown caller", queue = "no queue", state, attributes }]) {
  const items = Object.entries(attributes)
    .filter(([, value]) => value !== null)
    .map(([key, value]) => createElement("li", `${key}: ${formatValue(value)}`));
  return createElement(
    "article",
    createElement("h2", caller),
    createElement("p", `${queue}, ${state}`),
    createElement("ul", ...items),
    createElement("p", Object.assign(createElement("button", "Hang up"), { value: legId })),
  );
}

/** @param {unknown} value */
function formatValue(value) {
  return value instanceof Object && !(value instanceof ExactNumber) ? formatJson(value) : String(value);
}

/**
 * @param {string} tag
 * @param {(Node | string)[]} children A string becomes text, never markup.
 */
function createElement(tag, ...children) {
  const element = document.createElement(tag);
  element.append(...children);
  return element;
}

/** @param {string} text */
function showStatus(text) {
  document.querySelector("[role=status]")?.replaceChildren(text);
}

/**
 * @param {string} method
 * @param {string} path
 */
async function fetchText(method, path) {
  const response = await fetch(path, { method }).catch(() => {
    throw new Error("the screen-pop's server is unreachable");
  });
  if (!response.ok) throw new Error(`${method} ${path} returned ${response.status}: ${await response.text()}`);
  return response.text();
}
