/** Where a cluster is, and how to talk to it. */
export interface Options {
  /** Some nodes, or a load balancer. Each is `host:port` or a URL, and may end in a path prefix. */
  addresses: string[];
  /** Whether to use TLS. By default, it is used if there is a `token`, a `ca`, or an `https` or `wss` URL. */
  tls?: boolean;
  /** In Node: the contents of the cluster's `ca.pem`. A browser trusts its own authorities only. */
  ca?: string;
  /** A token, or a function that is asked for one: at first, at half of a token's life, and when one is refused. */
  token?: string | (() => string | Promise<string>);
  /**
   * Leave a node that has been silent for this long, pings notwithstanding, as soon as another answers. The default is
   * 1,000. It counts fourfold while the network itself seems starved. With calls open on a quick network, another node
   * is tried after three tenths of it.
   */
  silenceMs?: number;
  /** Open connections to follow `via` only while there are fewer than this. The default is 8. */
  maxConnections?: number;
  /** Told when the client gains its first working connection or loses its last, as for a "reconnecting" sign. */
  onConnectionChange?: (connected: boolean) => void;
}
