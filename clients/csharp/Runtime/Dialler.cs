using System;
using System.Collections.Generic;
using System.IO;
using System.Linq;
using System.Net;
using System.Net.Security;
using System.Net.Sockets;
using System.Net.WebSockets;
using System.Security.Cryptography.X509Certificates;
using System.Text;
using System.Text.RegularExpressions;
using System.Threading;
using System.Threading.Tasks;

namespace Loom
{
    /// <summary>
    /// Opens WebSockets. In .NET Standard 2.0, <see cref="ClientWebSocket"/> can't be told which certificate to trust. So the
    /// connection and the HTTP request are made here, and the runtime's own WebSocket takes over from there.
    /// </summary>
    sealed class Dialler
    {
        const string Subprotocol = "loom.json";
        const int BufferBytes = 16 << 10;
        const int LongestResponse = 16 << 10;

        readonly bool usesTls;
        readonly List<byte[]> pinned = new List<byte[]>();

        public Dialler(Options options)
        {
            usesTls = options.Tls ?? (options.Token != null || options.TokenSource != null || options.NodeCertificates != null);
            if (options.NodeCertificates == null) return;
            foreach (Match pem in Regex.Matches(options.NodeCertificates, "-----BEGIN CERTIFICATE-----([^-]+)"))
                pinned.Add(Convert.FromBase64String(pem.Groups[1].Value));
            if (pinned.Count == 0) throw new ArgumentException("NodeCertificates has no certificate in PEM");
        }

        /// <summary>Cancelling <paramref name="closing"/> closes the connection, now or at any later time.</summary>
        public async Task<WebSocket> Open(string address, string token, CancellationToken closing)
        {
            if (token != null && token.Any(char.IsControl)) throw new IOException("the token has a control character");
            var uri = new Uri($"{(usesTls ? "https" : "http")}://{address}");
            Stream stream = new NetworkStream(await Connect(uri, closing));
            if (usesTls)
            {
                var secured = pinned.Count == 0 ? new SslStream(stream) : new SslStream(stream, false, IsPinned);
                await secured.AuthenticateAsClientAsync(uri.DnsSafeHost);
                stream = secured;
            }
            var request = Encoding.UTF8.GetBytes(
                $"GET /v1/ws HTTP/1.1\r\nHost: {uri.Authority}\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n"
                + $"Sec-WebSocket-Version: 13\r\nSec-WebSocket-Protocol: {Subprotocol}\r\n"
                + $"Sec-WebSocket-Key: {Convert.ToBase64String(Guid.NewGuid().ToByteArray())}\r\n"
                + (token == null ? "\r\n" : $"Authorization: Bearer {token}\r\n\r\n"));
            await stream.WriteAsync(request, 0, request.Length);
            // The proof that this is a node is its `hello`, so only the status matters.
            var status = (await ReadResponse(stream)).Split('\r')[0];
            if (status.StartsWith("HTTP/1.1 401", StringComparison.Ordinal)) throw new UnauthorizedAccessException($"the node answered {status}");
            if (!status.StartsWith("HTTP/1.1 101", StringComparison.Ordinal)) throw new IOException($"the node answered {status}");
            var buffer = WebSocket.CreateClientBuffer(BufferBytes, BufferBytes);
            return WebSocket.CreateClientWebSocket(stream, Subprotocol, BufferBytes, BufferBytes, Timeout.InfiniteTimeSpan, false, buffer);
        }

        static async Task<Socket> Connect(Uri uri, CancellationToken closing)
        {
            Exception lastFault = new IOException("the host has no address");
            foreach (var host in await Dns.GetHostAddressesAsync(uri.DnsSafeHost))
            {
                closing.ThrowIfCancellationRequested();
                try
                {
                    var socket = new Socket(host.AddressFamily, SocketType.Stream, ProtocolType.Tcp) { NoDelay = true };
                    closing.Register(socket.Dispose);
                    await Task.Factory.FromAsync(socket.BeginConnect, socket.EndConnect, host, uri.Port, null);
                    return socket;
                }
                catch (SocketException fault)
                {
                    lastFault = fault;
                }
            }
            throw lastFault;
        }

        /// <summary>Reads byte by byte, since the node's first frame may follow at once.</summary>
        static async Task<string> ReadResponse(Stream stream)
        {
            var bytes = new byte[LongestResponse];
            var count = 0;
            while (count < 4 || bytes[count - 1] != '\n' || bytes[count - 3] != '\n')
            {
                if (count == bytes.Length || await stream.ReadAsync(bytes, count++, 1) == 0)
                    throw new IOException("no HTTP response came");
            }
            return Encoding.ASCII.GetString(bytes, 0, count);
        }

        /// <summary>The handshake has proved that the node holds this certificate's key.</summary>
        bool IsPinned(object sender, X509Certificate certificate, X509Chain chain, SslPolicyErrors errors) =>
            certificate != null && pinned.Any(certificate.GetRawCertData().SequenceEqual);
    }
}
