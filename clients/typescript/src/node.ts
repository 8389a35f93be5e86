// The entry for Node, which has no WebSocket before version 22 and can't give its own a certificate authority.

import WebSocket from "ws";
import { type Socket, platform } from "./link.js";

platform.openSocket = (url, subprotocol, { ca }) => new WebSocket(url, subprotocol, { ca }) as unknown as Socket;

export * from "./index.js";
