/** @import { CallEvent, JournalPage } from "@callswitch/sdk" */
import { ignoreNotFound, sendRequest } from "./api.js";

/**
 * @typedef {object} Journal
 * @property {string} callId
 * @property {CallEvent[]} events
 * @property {string[]} predecessorIds
 * @property {string[]} successorIds
 * @property {boolean} truncated whether retention has removed some of the events
 * @property {boolean} closed whether `events` ends with the call's last event
 * @property {boolean} complete whether the last read reached the end of the journal
 */

/** A conference gets a new call at each join and leave, so a lineage has no size limit of its own. */
const MAX_CALL_COUNT = 40;
const EVENT_LIMIT_STEP = 2000;

/**
 * @param {string} callId
 * @param {number} afterSequence
 * @returns {Promise<JournalPage | undefined>} undefined if the feed has no event of the call
 */
export function fetchJournalPage(callId, afterSequence, limit = 500) {
  const query = { after_sequence: String(afterSequence), limit: String(limit) };
  return sendRequest("GET", `/v1/calls/${encodeURIComponent(callId)}/events`, query).catch(ignoreNotFound);
}

/** The journals of one call and of the nearest calls that joins and splits connect it to. */
export class Lineage {
  /** @type {Map<string, Journal>} */
  journals = new Map();
  omitsCalls = false;
  omitsEvents = false;
  #remainingEventCount = EVENT_LIMIT_STEP;

  /** @param {string} callId */
  constructor(callId) {
    this.#addCall(callId);
  }

  /** Reads each open journal to its end. The iteration reaches the calls that it adds, breadth first. */
  async loadNewEvents() {
    for (const journal of this.journals.values()) {
      let hasMore = !journal.closed;
      while (hasMore && this.#remainingEventCount > 0) hasMore = await this.#loadPage(journal);
      this.omitsEvents ||= hasMore;
    }
  }

  raiseEventLimit() {
    this.#remainingEventCount = EVENT_LIMIT_STEP;
    this.omitsEvents = false;
  }

  /**
   * Returns whether `journal` has another page.
   * @param {Journal} journal
   */
  async #loadPage(journal) {
    const page = await fetchJournalPage(journal.callId, journal.events.at(-1)?.sequence ?? 0);
    // The feed has recorded a join or split of every call but the first, so their events have existed.
    if (!page) journal.truncated ||= this.journals.size > 1 && journal.events.length === 0;
    if (!page) return false;
    // A conference id names another call after each join or split, so the journal continues under its call's id.
    const pageCallId = page.events[0]?.call_id ?? journal.callId;
    if (pageCallId !== journal.callId) {
      this.journals.delete(journal.callId);
      this.#addCall(pageCallId);
      return false;
    }
    journal.truncated = page.truncated || (journal.truncated && journal.events.length > 0);
    this.#remainingEventCount -= page.events.length;
    journal.events.push(...page.events);
    journal.predecessorIds.push(...page.events.flatMap(getPredecessorIds));
    journal.successorIds = page.successors;
    const lastType = journal.events.at(-1)?.type;
    journal.closed = page.successors.length > 0 || lastType === "call.ended" || lastType === "bill.corrected";
    [...journal.predecessorIds, ...journal.successorIds].forEach((callId) => this.#addCall(callId));
    journal.complete = !page.has_more;
    return page.has_more;
  }

  /** @param {string} callId */
  #addCall(callId) {
    if (this.journals.has(callId)) return;
    if (this.journals.size === MAX_CALL_COUNT) this.omitsCalls = true;
    else
      this.journals.set(callId, {
        callId,
        events: [],
        predecessorIds: [],
        successorIds: [],
        truncated: false,
        closed: false,
        complete: false,
      });
  }
}

/** @param {CallEvent} event */
function getPredecessorIds(event) {
  if (event.type === "bill.corrected") return [event.data.source_call_id];
  if (event.type === "call.joined") return event.data.sources.map((source) => source.call_id);
  return event.type === "call.created" && event.data.source_call_id ? [event.data.source_call_id] : [];
}
