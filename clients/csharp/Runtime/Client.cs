using System;
using System.Collections.Generic;
using System.Threading.Tasks;

namespace Loom
{
    /// <summary>Connections to a cluster, shared by any number of sessions, subscriptions and mirrors.</summary>
    /// <remarks>
    /// It reconnects, sends unanswered calls again in order, and resumes subscriptions and mirrors, so a failing node costs its
    /// user time and nothing else. It belongs to the thread that made it, which must call <see cref="Poll"/> in every frame.
    /// </remarks>
    public sealed class Client : IDisposable
    {
        readonly Callbacks callbacks = new Callbacks();
        readonly Pool pool;
        /// <summary>The sessions that have open calls, by name. An idle one can thus be garbage.</summary>
        readonly Dictionary<string, Outbox> busy = new Dictionary<string, Outbox>();
        readonly Dictionary<string, Watch> watches = new Dictionary<string, Watch>();
        readonly Feeds feeds = new Feeds();
        readonly List<string> finished = new List<string>();
        readonly Dictionary<TaskCompletionSource<bool>, double> alarms = new Dictionary<TaskCompletionSource<bool>, double>();
        TaskCompletionSource<bool> connecting = new TaskCompletionSource<bool>();
        LoomException closed;

        /// <summary>Returns at once, and connects whenever it can. Calls wait until then.</summary>
        public Client(Options options)
        {
            pool = new Pool(options, HandleMessage);
            Connected = connecting.Task;
        }

        /// <summary>
        /// Completes with the first connection, or fails once every address has: with <c>unauthorized</c> if a node has refused the
        /// token, and else with <c>unreachable</c>. The client keeps trying.
        /// </summary>
        public Task Connected { get; }

        /// <summary>Whether some connection works now.</summary>
        public bool IsConnected { get; private set; }

        /// <summary>The client has gained its first working connection or lost its last, as for a "reconnecting" sign.</summary>
        public event Action<bool> ConnectionChanged;

        /// <summary>The cluster's time, in Unix ms.</summary>
        public long Time => pool.Clock.ClusterMs;

        /// <summary>Takes in what has arrived, completes tasks and runs callbacks. It never waits for the network.</summary>
        /// <remarks>An exception from a callback passes through, and the remaining callbacks run in the next poll.</remarks>
        public void Poll()
        {
            callbacks.CheckThread();
            // What is left from the last poll speaks of the mirrors as they still are.
            callbacks.Run();
            if (closed == null) pool.Poll();
            Review();
            Deliver();
        }

        /// <summary>A new sender of events, with an order of its own. It costs no message, and needs no closing.</summary>
        public Session Session() => new Session(this, new Outbox(pool, callbacks), double.PositiveInfinity, new Whereabouts(), new Turns());

        /// <summary>Subscribes to a context's outputs, from the one numbered <paramref name="from"/>, or else from now on.</summary>
        public Subscription Subscribe(string context, Action<Output<Json>> listener, long? from = null) =>
            Subscribe(context, data => data, listener, from);

        /// <summary>The same, with each output read as a type.</summary>
        public Subscription Subscribe<T>(string context, Func<Json, T> read, Action<Output<T>> listener, long? from = null)
        {
            CheckOpen();
            Names.CheckPath(context);
            Watch watch;
            if (!watches.TryGetValue(context, out watch)) watch = watches[context] = new Watch(context, pool);
            else if (!watch.Subscription.IsClosed) throw new LoomException("already_subscribed", $"{context} has a subscription");
            watch.Serve(new Subscription(callbacks, from < 1 ? 1 : from, output =>
                listener(new Output<T>(output["n"].IntegerOrZero, output["stamp"].TextOrNull, read(output["data"])))));
            watch.Review();
            return watch.Subscription;
        }

        /// <summary>Mirrors a context.</summary>
        public Mirror<Json> Mirror(string context) => Mirror(context, view => view);

        /// <summary>The same, with the view read as a type.</summary>
        public Mirror<TView> Mirror<TView>(string context, Func<Json, TView> read)
        {
            CheckOpen();
            Names.CheckPath(context);
            var feed = new Feed(context, pool, feeds);
            feeds.Live.Add(feed);
            feed.Review();
            return new Mirror<TView>(feed, callbacks, read);
        }

        /// <summary>Begins a visit to a context. The arguments are those of its <c>#[on_join]</c> method, which may refuse.</summary>
        public async Task<Visit> Attend(string context, Json args = null) =>
            new Visit(this, await Session().CallFollowing(context, "loom.attend", args));

        /// <summary>Reads a feed from where <paramref name="consumer"/> last acknowledged. That takes a server's or an operator's token.</summary>
        public Consumer<Json> Feed(string name, string consumer) => Feed(name, consumer, data => data);

        /// <summary>The same, with each record read as a type.</summary>
        public Consumer<T> Feed<T>(string name, string consumer, Func<Json, T> read) => new Consumer<T>(this, name, consumer, read);

        /// <summary>Ends all connections. Whatever is unanswered fails with <c>closed</c>; the calls may yet take effect.</summary>
        public void Dispose()
        {
            callbacks.CheckThread();
            if (closed != null) return;
            closed = new LoomException("closed", "the client is closed");
            pool.Close();
            foreach (var outbox in busy.Values) outbox.Abandon(closed);
            foreach (var watch in watches.Values) watch.Subscription.End(closed);
            foreach (var feed in feeds.Live) feed.End(closed);
            Review();
            Deliver();
        }

        internal void Push(Outbox outbox, OpenCall call)
        {
            CheckOpen();
            busy[outbox.Name] = outbox;
            outbox.Push(call);
        }

        /// <summary>Completes within a poll, and so on the game's thread. It does so early if the client is closed.</summary>
        internal Task Delay(double seconds)
        {
            CheckOpen();
            var alarm = new TaskCompletionSource<bool>();
            alarms.Add(alarm, Clock.Now + seconds);
            return alarm.Task;
        }

        internal void Later(Action callback) => callbacks.Add(callback);

        internal void CheckThread() => callbacks.CheckThread();

        void RingAlarms()
        {
            foreach (var alarm in new List<TaskCompletionSource<bool>>(alarms.Keys))
                if ((closed != null || alarms[alarm] <= Clock.Now) && alarms.Remove(alarm)) callbacks.Add(() => alarm.SetResult(true));
        }

        void CheckOpen()
        {
            callbacks.CheckThread();
            if (closed != null) throw closed;
        }

        void HandleMessage(Link link, Json message)
        {
            Outbox outbox;
            Feed feed;
            Watch watch;
            if (message["op"].TextOrNull == "reply")
            {
                if (busy.TryGetValue(message["client"].TextOrNull ?? "", out outbox)) outbox.HandleReply(link, message);
            }
            else if (message["op"].TextOrNull == "via")
            {
                pool.HandleFeedVia(message["via"].TextOrNull ?? link.Node.Address, message["context"].TextOrNull);
            }
            else if (feeds.ById.TryGetValue(message["id"].IntegerOrZero, out feed))
            {
                feed.HandleMessage(link, message);
            }
            else if (watches.TryGetValue(message["context"].TextOrNull ?? "", out watch))
            {
                watch.HandleMessage(link, message);
            }
        }

        /// <summary>The client goes on dialling, since the fault may be a node's.</summary>
        void RefuseAll()
        {
            foreach (var outbox in busy.Values) outbox.Abandon(Refusal(false));
            foreach (var watch in watches.Values) watch.Subscription.End(Refusal(watch.Subscription.Incarnation != null));
            foreach (var feed in feeds.Live) feed.End(Refusal(feed.View != null));
        }

        static LoomException Refusal(bool hasBegun)
        {
            const string why = "the nodes refuse the token, and an earlier copy of a call may have taken effect";
            return hasBegun ? new EndedException("unauthorized", why) : new RefusedException("unauthorized", why);
        }

        void Review()
        {
            if (pool.IsLockedOut) RefuseAll();
            if (alarms.Count > 0) RingAlarms();
            foreach (var outbox in busy.Values)
            {
                outbox.Review();
                if (outbox.IsEmpty) finished.Add(outbox.Name);
            }
            RemoveFinished(busy);
            foreach (var watch in watches)
                if (!watch.Value.Review()) finished.Add(watch.Key);
            RemoveFinished(watches);
            foreach (var feed in feeds.Live) feed.Review();
            if (connecting != null && (pool.Primary != null || closed != null || pool.Failure() != null)) FinishConnecting();
            if (pool.IsResponsive(pool.Primary) != IsConnected) AnnounceConnection(!IsConnected);
        }

        /// <summary>Each mirror changes just before its listeners run, so no other code sees a view that they have not heard of.</summary>
        void Deliver()
        {
            callbacks.Run();
            for (var index = 0; index < feeds.Live.Count; index++)
            {
                var feed = feeds.Live[index];
                feed.Publish();
                if (feed.Error != null) feeds.Live.RemoveAt(index--);
                callbacks.Run();
            }
        }

        void RemoveFinished<T>(Dictionary<string, T> table)
        {
            foreach (var key in finished) table.Remove(key);
            finished.Clear();
        }

        void FinishConnecting()
        {
            var outcome = connecting;
            connecting = null;
            var error = pool.Primary != null ? null : closed ?? pool.Failure();
            if (error == null) callbacks.Add(() => outcome.SetResult(true));
            else callbacks.Add(() => outcome.SetException(error));
        }

        void AnnounceConnection(bool isConnected)
        {
            IsConnected = isConnected;
            callbacks.Add(() => ConnectionChanged?.Invoke(isConnected));
        }
    }
}
