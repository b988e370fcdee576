import { randomUUID } from "node:crypto";
import { createSocket } from "node:dgram";
import { waitUntil } from "@callswitch/testing";

export class SipMessage {
  constructor(
    readonly text: string,
    readonly sourcePort: number,
  ) {}

  get firstLine(): string {
    return this.text.slice(0, this.text.indexOf("\r"));
  }

  get body(): string {
    return this.text.slice(this.text.indexOf("\r\n\r\n") + 4);
  }

  getHeader(name: string): string {
    return new RegExp(`^${name}: *(.*)$`, "im").exec(this.text)?.[1] ?? "";
  }
}

export function createSdp(port: number, direction = "sendrecv"): string {
  return (
    `v=0\r\no=- 1 1 IN IP4 127.0.0.1\r\ns=-\r\nc=IN IP4 127.0.0.1\r\nt=0 0\r\n` +
    `m=audio ${port} RTP/AVP 0\r\na=${direction}\r\n`
  );
}

function formatMessage(lines: string[], body: string): string {
  const type = body.startsWith("v=0") ? ["Content-Type: application/sdp"] : [];
  return [...lines, ...type, `Content-Length: ${Buffer.byteLength(body)}`, "", body].join("\r\n");
}

/** A SIP endpoint on loopback that sends only what its test tells it to. */
export class ScriptedPeer {
  readonly messages: SipMessage[] = [];
  readonly #taken = new Set<string>();
  readonly #socket = createSocket("udp4");

  constructor(readonly port: number) {
    this.#socket.on("message", (data, source) => this.messages.push(new SipMessage(String(data), source.port)));
    this.#socket.bind(port, "127.0.0.1").unref();
  }

  sendDatagram(data: string | Buffer, port: number): void {
    this.#socket.send(data, port, "127.0.0.1");
  }

  /** Returns the first matching message that is no retransmission of an earlier result. */
  async takeMessage(firstLineStart: string, matches: (message: SipMessage) => boolean): Promise<SipMessage> {
    const message = await waitUntil(
      `port ${this.port} receives ${firstLineStart}`,
      () =>
        this.messages.find(
          (next) => next.text.startsWith(firstLineStart) && !this.#taken.has(next.text) && matches(next),
        ),
      20_000,
    );
    this.#taken.add(message.text);
    return message;
  }

  createDialog(adapterPort: number, to: string): ScriptedDialog {
    return new ScriptedDialog(
      this,
      adapterPort,
      randomUUID(),
      "<sip:%2B15550100@phone.invalid>",
      `<sip:${to}@switch.invalid>`,
    );
  }

  /** Waits for an initial INVITE to the user `to`. */
  async receiveCall(to: string): Promise<{ dialog: ScriptedDialog; invite: SipMessage }> {
    const invite = await this.takeMessage(`INVITE sip:${to}@`, () => true);
    const [callId, localParty, remoteParty] = ["Call-ID", "To", "From"].map((name) => invite.getHeader(name));
    return { dialog: new ScriptedDialog(this, invite.sourcePort, callId!, localParty!, remoteParty!), invite };
  }
}

export class ScriptedDialog {
  #sequence = 0;

  constructor(
    readonly peer: ScriptedPeer,
    public adapterPort: number,
    readonly callId: string,
    readonly localParty: string,
    private remoteParty: string,
  ) {}

  /** The Contact names no real host, because the adapter must send to the peer's address. */
  formatRequest(method: string, body = "", headers: string[] = []): string {
    if (method !== "ACK" && method !== "CANCEL") this.#sequence++;
    const branch = `z9hG4bK${this.callId}-${this.#sequence}${method === "ACK" ? "-ack" : ""}`;
    return formatMessage(
      [
        `${method} ${/<(.*)>/.exec(this.remoteParty)![1]} SIP/2.0`,
        `Via: SIP/2.0/UDP 127.0.0.1:${this.peer.port};branch=${branch}`,
        `From: ${this.localParty};tag=phone`,
        `To: ${this.remoteParty}`,
        `Call-ID: ${this.callId}`,
        `CSeq: ${this.#sequence} ${method}`,
        "Max-Forwards: 70",
        "Contact: <sip:contact@phone.invalid>",
        ...headers,
      ],
      body,
    );
  }

  sendRequest(method: string, body = "", headers: string[] = []): void {
    this.peer.sendDatagram(this.formatRequest(method, body, headers), this.adapterPort);
  }

  sendResponse(request: SipMessage, status: number, body = "", headers: string[] = []): void {
    const lines = ["Via", "From", "Call-ID", "CSeq"].map((name) => `${name}: ${request.getHeader(name)}`);
    const ownHeaders = [`To: ${this.localParty};tag=phone`, "Contact: <sip:contact@phone.invalid>"];
    this.adapterPort = request.sourcePort;
    this.peer.sendDatagram(
      formatMessage([`SIP/2.0 ${status} Status`, ...lines, ...ownHeaders, ...headers], body),
      request.sourcePort,
    );
  }

  takeRequest(method: string): Promise<SipMessage> {
    return this.peer.takeMessage(method, (message) => message.getHeader("Call-ID") === this.callId);
  }

  async takeResponse(status: number): Promise<SipMessage> {
    const response = await this.peer.takeMessage(
      `SIP/2.0 ${status}`,
      (message) => message.getHeader("Call-ID") === this.callId,
    );
    if (status === 200 && response.getHeader("CSeq").endsWith("INVITE")) this.remoteParty = response.getHeader("To");
    return response;
  }

  /** Sends an INVITE, and acknowledges and returns its 200. */
  async completeInvite(offer: string, onSent: () => Promise<unknown> = async () => {}): Promise<SipMessage> {
    this.sendRequest("INVITE", offer);
    await onSent();
    const response = await this.takeResponse(200);
    this.sendRequest("ACK");
    return response;
  }

  /** Answers the next INVITE with `sdp`, and returns the adapter's SDP, which is in that INVITE or in its ACK. */
  async acceptInvite(sdp: string, received?: SipMessage): Promise<string> {
    const invite = received ?? (await this.takeRequest("INVITE"));
    this.sendResponse(invite, 200, sdp);
    const ack = await this.takeRequest("ACK");
    return invite.body || ack.body;
  }
}
