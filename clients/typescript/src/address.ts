// Where a node, or a proxy before several, is reached: `host:port` or a URL, either with a path prefix or without.

import type { Options } from "./options.js";

/** `URL` would hide a port that is its scheme's usual one, and mend what other clients refuse. */
const FORM = /^(?:(?:http|ws)(s?):\/\/)?([\w.-]+|\[[\da-f:.]+\])(?::(\d+))?(\/[\w.~%!$&'()*+,;=:/-]*)?$/i;

export interface Address {
  /** Whether its scheme has TLS, if it has a scheme. */
  isSecure?: boolean;
  /** The URL of its WebSocket, without the scheme. */
  endpoint: string;
}

export function parseAddress(text: string): Address | undefined {
  const [, secure, host, port, path = ""] = FORM.exec(text.trim()) ?? [];
  if (!host || (secure ?? port) === undefined || Number(port) > 65_535) return undefined;
  const prefix = path.replace(/(\/v1\/ws)?\/*$/, "");
  return {
    isSecure: secure === undefined ? undefined : secure !== "",
    endpoint: `${host}${port ? `:${port}` : ""}${prefix}/v1/ws`,
  };
}

/** A client uses TLS with every node or with none, so that no hint can lead its token into the open. */
export function urlOf(text: string, hasTls: boolean): string | undefined {
  const address = parseAddress(text);
  return address && address.isSecure !== !hasTls ? `${hasTls ? "wss" : "ws"}://${address.endpoint}` : undefined;
}

/** Throws if an address is malformed, or at odds with the answer. */
export function usesTls({ addresses, tls, token, ca }: Options): boolean {
  const hasTls = tls ?? ((token ?? ca) !== undefined || addresses.some((text) => parseAddress(text)?.isSecure));
  const odd = addresses.find((text) => !urlOf(text, hasTls));
  if (odd === undefined) return hasTls;
  if (!parseAddress(odd)) throw new TypeError(`\`${odd}\` is not \`host:port\` or a URL`);
  if (!hasTls) throw new TypeError(`\`${odd}\` has TLS, but that is turned off`);
  throw new TypeError(`\`${odd}\` has no TLS, but a token, an authority or another address asks for it`);
}
