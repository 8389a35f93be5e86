// The entry for Node, which has no WebSocket before version 22 and can't give its own a certificate authority.

import WebSocket from "ws";
import { type Socket, platform } from "./link.js";

/** A result of 64 MiB may be many times as long in JSON. */
const LARGEST_FRAME_BYTES = 1 << 30;

platform.openSocket = (url, subprotocol, { ca }) =>
  new WebSocket(url, subprotocol, { ca, maxPayload: LARGEST_FRAME_BYTES }) as unknown as Socket;

export * from "./index.js";
