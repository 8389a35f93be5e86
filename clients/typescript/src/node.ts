// The entry for Node, which has no WebSocket before version 22 and can't give its own a certificate authority.

import { lookup } from "node:dns/promises";
import { type LookupFunction, isIP } from "node:net";
import WebSocket from "ws";
import { type Socket, platform } from "./dialler.js";

/** A result of 64 MiB may be many times as long in JSON. */
const MAX_FRAME_BYTES = 1 << 30;

platform.lookUp = async (host) => (await lookup(host, { all: true })).map(({ address }) => address);

platform.openSocket = (url, subprotocol, { ca }, ip) => {
  const options = { ca, maxPayload: MAX_FRAME_BYTES, lookup: ip === undefined ? undefined : leadingTo(ip) };
  return new WebSocket(url, subprotocol, options) as unknown as Socket;
};

/** The URL keeps its name, against which the certificate is checked. */
function leadingTo(address: string): LookupFunction {
  const family = isIP(address);
  return (_host, { all }, answer) => process.nextTick(answer, null, all ? [{ address, family }] : address, family);
}

export * from "./index.js";
