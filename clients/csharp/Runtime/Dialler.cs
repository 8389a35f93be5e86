using System;
using System.Collections.Concurrent;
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
        /// <summary>How long an address is tried before the next is tried beside it. It doubles, since the network may just be slow.</summary>
        const int FirstHeadStartMs = 250;
        const int LongestHeadStartMs = 1000;

        sealed class Attempt
        {
            public IPAddress Host;
            public readonly CancellationTokenSource Closing = new CancellationTokenSource();
        }

        readonly bool usesTls;
        readonly ConcurrentDictionary<string, Resolver> resolvers = new ConcurrentDictionary<string, Resolver>();
        readonly List<byte[]> pinned = new List<byte[]>();

        public Dialler(Options options)
        {
            usesTls = Endpoint.UsesTls(options);
            if (options.NodeCertificates == null) return;
            foreach (Match pem in Regex.Matches(options.NodeCertificates, "-----BEGIN CERTIFICATE-----([^-]+)"))
                pinned.Add(Convert.FromBase64String(pem.Groups[1].Value));
            if (pinned.Count == 0) throw new ArgumentException("NodeCertificates has no certificate in PEM");
        }

        public bool CanOpen(string address) => Endpoint.UriOf(address, usesTls) != null;

        /// <summary>
        /// Races the host's addresses, much as RFC 8305 describes, and tells <paramref name="noteAttempt"/> of each that it dials.
        /// Cancelling <paramref name="closing"/> closes the connection, now or at any later time.
        /// </summary>
        public async Task<WebSocket> Open(string address, Order order, string token, Action noteAttempt, CancellationToken closing)
        {
            if (token != null && token.Any(char.IsControl)) throw new IOException("the token has a control character");
            var uri = Endpoint.UriOf(address, usesTls);
            var resolver = resolvers.GetOrAdd(address, _ => new Resolver(uri.DnsSafeHost));
            var untried = new Queue<IPAddress>(await resolver.Resolve(order, closing));
            var attempts = new Dictionary<Task<WebSocket>, Attempt>();
            try
            {
                for (var headStart = FirstHeadStartMs; ;)
                {
                    closing.ThrowIfCancellationRequested();
                    if (untried.Count > 0)
                    {
                        var attempt = new Attempt { Host = untried.Dequeue() };
                        closing.Register(attempt.Closing.Cancel);
                        noteAttempt();
                        resolver.NoteDial(attempt.Host);
                        attempts.Add(OpenAt(attempt.Host, uri, token, attempt.Closing.Token), attempt);
                    }
                    var rivals = attempts.Keys.ToList<Task>();
                    if (untried.Count > 0) rivals.Add(Task.Delay(headStart));
                    var ended = await Task.WhenAny(rivals) as Task<WebSocket>;
                    if (ended == null)
                    {
                        headStart = Math.Min(2 * headStart, LongestHeadStartMs);
                        continue;
                    }
                    var its = attempts[ended];
                    attempts.Remove(ended);
                    if (ended.Status == TaskStatus.RanToCompletion)
                    {
                        resolver.NoteSuccess(its.Host);
                        return ended.Result;
                    }
                    its.Closing.Cancel();
                    // Every node would refuse that token.
                    var isRefusal = ended.Exception?.InnerException is UnauthorizedAccessException;
                    if (isRefusal || untried.Count + attempts.Count == 0) return await ended;
                }
            }
            finally
            {
                foreach (var loser in attempts) Abandon(loser.Key, loser.Value);
            }
        }

        static void Abandon(Task opening, Attempt attempt)
        {
            attempt.Closing.Cancel();
            // Unity reports a failure that nobody has looked at.
            opening.ContinueWith(task => task.Exception, TaskScheduler.Default);
        }

        async Task<WebSocket> OpenAt(IPAddress host, Uri uri, string token, CancellationToken closing)
        {
            var socket = new Socket(host.AddressFamily, SocketType.Stream, ProtocolType.Tcp) { NoDelay = true };
            closing.Register(socket.Dispose);
            await Task.Factory.FromAsync(socket.BeginConnect, socket.EndConnect, host, uri.Port, null);
            Stream stream = new NetworkStream(socket);
            if (usesTls)
            {
                var secured = pinned.Count == 0 ? new SslStream(stream) : new SslStream(stream, false, IsPinned);
                await secured.AuthenticateAsClientAsync(uri.DnsSafeHost);
                stream = secured;
            }
            var request = Encoding.UTF8.GetBytes(
                $"GET {uri.AbsolutePath} HTTP/1.1\r\nHost: {uri.Authority}\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n"
                + $"Sec-WebSocket-Version: 13\r\nSec-WebSocket-Protocol: {Subprotocol}\r\n"
                + $"Sec-WebSocket-Key: {Convert.ToBase64String(Guid.NewGuid().ToByteArray())}\r\n"
                + (token == null ? "\r\n" : $"Authorization: Bearer {token}\r\n\r\n"));
            await stream.WriteAsync(request, 0, request.Length);
            // The proof that this is a node is its `hello`, so only the status matters.
            var status = (await ReadResponse(stream)).Split('\r')[0];
            if (status.StartsWith("HTTP/1.1 401", StringComparison.Ordinal)) throw new UnauthorizedAccessException("the node has refused the token");
            if (!status.StartsWith("HTTP/1.1 101", StringComparison.Ordinal)) throw new IOException($"the node answered {status}");
            var buffer = WebSocket.CreateClientBuffer(BufferBytes, BufferBytes);
            return WebSocket.CreateClientWebSocket(stream, Subprotocol, BufferBytes, BufferBytes, Timeout.InfiniteTimeSpan, false, buffer);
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
