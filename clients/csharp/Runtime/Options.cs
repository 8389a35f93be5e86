using System;
using System.Collections.Generic;
using System.Threading.Tasks;

namespace Loom
{
    /// <summary>Where a cluster is, and how to talk to it. A client reads these when it is made.</summary>
    public sealed class Options
    {
        /// <summary>Starts from some nodes, or a load balancer. Each is <c>host:port</c> or a URL, and may end in a path prefix.</summary>
        public Options(params string[] addresses)
        {
            Addresses = addresses;
        }

        public IReadOnlyList<string> Addresses { get; }

        /// <summary>A token to present for as long as the client runs.</summary>
        public string Token { get; set; }

        /// <summary>Asked for a token, on the game's thread: at first, at half of a token's life, and when a node refuses one.</summary>
        public Func<Task<string>> TokenSource { get; set; }

        /// <summary>Trust only these certificates: the contents of the cluster's <c>node.pem</c>, or of several.</summary>
        /// <remarks>
        /// Otherwise the system's authorities are trusted. It is not <c>ca.pem</c> that is given, since Mono can't check the
        /// elliptic-curve signature of an authority that the system does not know.
        /// </remarks>
        public string NodeCertificates { get; set; }

        /// <summary>Whether to use TLS. By default, it is used if there is a token, a certificate, or an <c>https</c> or <c>wss</c> URL.</summary>
        public bool? Tls { get; set; }

        /// <summary>
        /// Leave a node that has been silent for this long, pings notwithstanding, as soon as another answers. It counts
        /// fourfold while the network itself seems starved. With calls open on a quick network, another node is tried after
        /// three tenths of it.
        /// </summary>
        public TimeSpan Silence { get; set; } = TimeSpan.FromSeconds(1);

        /// <summary>Open connections to follow <c>via</c> only while there are fewer than this.</summary>
        public int MaxConnections { get; set; } = 8;
    }
}
