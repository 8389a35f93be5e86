using System;
using System.Collections.Concurrent;
using System.IO;
using System.Net.WebSockets;
using System.Text;
using System.Threading;
using System.Threading.Tasks;

namespace Loom
{
    /// <summary>A frame that has been parsed, or the end of a connection.</summary>
    struct Arrival
    {
        public Json Frame;
        public double At;
        /// <summary>Set in the last arrival, which has no frame.</summary>
        public string Fault;
        /// <summary>The fault is that the node has refused the token.</summary>
        public bool IsRefusal;
    }

    /// <summary>
    /// All that happens off the game's thread: one WebSocket is opened, written, read and parsed on the thread pool. Two
    /// queues are all that the threads share.
    /// </summary>
    sealed class Wire
    {
        /// <summary>With this many frames unread, as while a game loads a level, the socket is not read further.</summary>
        const int UnreadFrames = 1024;
        /// <summary>A frame takes no further message once it has this many characters.</summary>
        const int FullFrameLength = 64 << 10;
        const int UsualFrameBytes = 128 << 10;
        /// <summary>A result of 64 MiB may be many times as long in JSON.</summary>
        const int LargestFrameBytes = 1 << 30;

        readonly ConcurrentQueue<Arrival> arrivals = new ConcurrentQueue<Arrival>();
        readonly SemaphoreSlim room = new SemaphoreSlim(UnreadFrames);
        readonly ConcurrentQueue<string> unwritten = new ConcurrentQueue<string>();
        readonly SemaphoreSlim unwrittenCount = new SemaphoreSlim(0);
        readonly CancellationTokenSource closing = new CancellationTokenSource();
        int reads;
        double attemptedAt = double.PositiveInfinity;
        volatile bool isWithinFrame;

        public Wire(Dialler dialler, string address, Order order, string token)
        {
            Task.Run(() => Run(dialler, address, order, token));
        }

        public int Unread => arrivals.Count;

        /// <summary>When the latest address was dialled. It is infinite during the look-up, which has a limit of its own.</summary>
        public double AttemptedAt => Volatile.Read(ref attemptedAt);

        /// <summary>Whether any bytes have come since this was last asked. Part of a large frame is a sign of life too.</summary>
        public bool TakeSignOfLife() => Interlocked.Exchange(ref reads, 0) > 0;

        public bool TryTake(out Arrival arrival)
        {
            if (!arrivals.TryDequeue(out arrival)) return false;
            room.Release();
            return true;
        }

        public bool IsWithinFrame => isWithinFrame;

        public void Send(string message)
        {
            unwritten.Enqueue(message);
            unwrittenCount.Release();
        }

        /// <summary>Drops the connection. An orderly close would wait for a dead node's answer.</summary>
        public void Close() => Task.Run(() => closing.Cancel());

        async Task Run(Dialler dialler, string address, Order order, string token)
        {
            string why;
            var isRefusal = false;
            try
            {
                var socket = await dialler.Open(address, order, token, () => Volatile.Write(ref attemptedAt, Clock.Now), closing.Token);
                why = await await Task.WhenAny(FaultOf(Read(socket)), FaultOf(Write(socket)));
            }
            catch (Exception fault)
            {
                why = fault.GetBaseException().Message;
                isRefusal = fault is UnauthorizedAccessException;
            }
            arrivals.Enqueue(new Arrival { Fault = why, IsRefusal = isRefusal });
            closing.Cancel();
        }

        static async Task<string> FaultOf(Task work)
        {
            try
            {
                await work;
                return "closed by the node";
            }
            catch (Exception fault)
            {
                return fault.GetBaseException().Message;
            }
        }

        async Task Read(WebSocket socket)
        {
            var bytes = new byte[UsualFrameBytes];
            for (var count = 0; ;)
            {
                if (count == LargestFrameBytes) throw new IOException("a frame is too large");
                if (count == bytes.Length) Array.Resize(ref bytes, 2 * count);
                var part = await socket.ReceiveAsync(new ArraySegment<byte>(bytes, count, bytes.Length - count), CancellationToken.None);
                if (part.MessageType == WebSocketMessageType.Close) return;
                Interlocked.Increment(ref reads);
                count += part.Count;
                isWithinFrame = !part.EndOfMessage;
                if (isWithinFrame) continue;
                arrivals.Enqueue(new Arrival { At = Clock.Now, Frame = Json.Parse(Encoding.UTF8.GetString(bytes, 0, count)) });
                count = 0;
                if (bytes.Length > UsualFrameBytes) bytes = new byte[UsualFrameBytes];
                await room.WaitAsync(closing.Token);
            }
        }

        /// <summary>The messages that were queued during one write share the next frame.</summary>
        async Task Write(WebSocket socket)
        {
            var frame = new StringBuilder();
            while (true)
            {
                await unwrittenCount.WaitAsync(closing.Token);
                frame.Clear();
                do
                {
                    string message;
                    unwritten.TryDequeue(out message);
                    frame.Append(frame.Length == 0 ? '[' : ',').Append(message);
                } while (frame.Length < FullFrameLength && unwrittenCount.Wait(0));
                var bytes = Encoding.UTF8.GetBytes(frame.Append(']').ToString());
                await socket.SendAsync(new ArraySegment<byte>(bytes), WebSocketMessageType.Text, true, CancellationToken.None);
            }
        }
    }
}
