using System;
using System.Linq;
using System.Text.RegularExpressions;

namespace Loom
{
    /// <summary>Where a node, or a proxy before several, is reached: <c>host:port</c> or a URL, either with a path prefix or without.</summary>
    static class Endpoint
    {
        /// <summary><see cref="Uri"/> alone would take much that other clients refuse.</summary>
        static readonly Regex Form = new Regex(
            @"^(?:(?:http|ws)(?<secure>s?)://)?(?<authority>(?:[\w.-]+|\[[\da-f:.]+\])(?<port>:\d+)?)(?<path>/[\w.~%!$&'()*+,;=:/-]*)?$",
            RegexOptions.IgnoreCase | RegexOptions.CultureInvariant);

        /// <summary>Throws if an address is malformed, or at odds with the answer.</summary>
        public static bool UsesTls(Options options)
        {
            var hasTls = options.Tls ?? (options.Token != null || options.TokenSource != null || options.NodeCertificates != null
                || options.Addresses.Any(address => UriOf(address, false) == null));
            var odd = options.Addresses.FirstOrDefault(address => UriOf(address, hasTls) == null);
            if (odd == null) return hasTls;
            var malformed = options.Addresses.FirstOrDefault(address => (UriOf(address, true) ?? UriOf(address, false)) == null);
            if (malformed != null) throw new ArgumentException($"`{malformed}` is not `host:port` or a URL");
            if (!hasTls) throw new ArgumentException($"`{odd}` has TLS, but that is turned off");
            throw new ArgumentException($"`{odd}` has no TLS, but a token, a certificate or another address asks for it");
        }

        /// <summary>The address's WebSocket, or null if the client can't use it.</summary>
        /// <remarks>A client uses TLS with every node or with none, so that no hint can lead its token into the open.</remarks>
        public static Uri UriOf(string address, bool hasTls)
        {
            var parts = Form.Match(address.Trim()).Groups;
            if (parts["secure"].Success ? (parts["secure"].Length > 0) != hasTls : !parts["port"].Success) return null;
            var prefix = Regex.Replace(parts["path"].Value, "(/v1/ws)?/*$", "");
            Uri uri;
            return Uri.TryCreate($"{(hasTls ? "https" : "http")}://{parts["authority"]}{prefix}/v1/ws", UriKind.Absolute, out uri) ? uri : null;
        }
    }
}
