const NAME = /^[A-Za-z0-9_.-]{1,64}$/;
const HASHED = /^sub\..{43}$/;

/**
 * The name of the context that belongs to a token's subject, as `docs/protocol.md` defines it.
 *
 * A subject that is a name is its own. Any other, such as `auth0|5f7c`, is hashed with Web Crypto, which a browser offers
 * only to pages from HTTPS or from `localhost`.
 */
export async function nameOfSubject(subject: string): Promise<string> {
  if (NAME.test(subject) && !HASHED.test(subject)) return subject;
  const digest = new Uint8Array(await crypto.subtle.digest("SHA-256", new TextEncoder().encode(subject)));
  const base64 = btoa(String.fromCharCode(...digest));
  return `sub.${base64.replaceAll("+", "-").replaceAll("/", "_").replaceAll("=", "")}`;
}
