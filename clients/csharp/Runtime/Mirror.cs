using System;
using System.Collections.Generic;
using System.Linq;
using System.Threading.Tasks;

namespace Loom
{
    /// <summary>Hears of a member of a view that has changed. It is null on the side where it is absent.</summary>
    public delegate void ChangeListener<in T>(T now, T before, IReadOnlyList<string> keys);

    /// <summary>A copy of the fields of a context that the caller may see. It always equals the state at one stamp.</summary>
    /// <remarks>
    /// It changes only within <see cref="Client.Poll"/>, and at most once in each. It follows its context to a new owner. If it
    /// ends, the last view stays. Disposing of it stops the updates.
    /// </remarks>
    public sealed class Mirror<TView> : IDisposable
    {
        /// <summary>An event that changes the view usually shows within this time. One that does not never will, without <c>sync</c>.</summary>
        const double WaitBeforeSync = 0.05;

        readonly Feed feed;
        readonly Callbacks callbacks;
        readonly Func<Json, TView> read;
        readonly List<Listener> listeners = new List<Listener>();
        readonly List<Waiter> waiters = new List<Waiter>();
        readonly List<string> keys = new List<string>();
        Json readFrom;
        TView view;
        bool isDisposed;

        internal Mirror(Feed feed, Callbacks callbacks, Func<Json, TView> read)
        {
            this.feed = feed;
            this.callbacks = callbacks;
            this.read = read;
            feed.Publish = Publish;
            Ready = Await(new Waiter { Sync = 0 });
        }

        /// <summary>Completes with the first view, which reflects every event that was answered before the mirror was made.</summary>
        public Task Ready { get; }

        /// <summary>The view, or null before the first. An update makes a new one, which shares what is unchanged.</summary>
        public Json Json { get; private set; }

        /// <summary>The view in its type. All of it is read when it is first asked for after a change, so listen to a large one instead.</summary>
        public TView View
        {
            get
            {
                if (readFrom != Json) view = read(Json);
                readFrom = Json;
                return view;
            }
        }

        /// <summary>The view shows exactly the events stamped at or below this.</summary>
        public string Stamp { get; private set; }

        /// <summary>Where the context is now.</summary>
        public string Path => feed.Context;

        /// <summary>The view differs from the last, or is the first. This follows the listeners of <see cref="OnChange"/>.</summary>
        public event Action Changed;

        /// <summary>The mirror was refused or is over, for another reason than its disposal.</summary>
        public event Action<LoomException> Ended;

        /// <summary>Has a listener told of each member that fits <paramref name="pattern"/> and has changed. <c>"*"</c> stands for any key.</summary>
        /// <remarks>
        /// It runs after the whole update is applied, and only for real differences, also after a reconnect. One that is added
        /// before the first view is told of all that this has. The returned action removes it.
        /// </remarks>
        public Action OnChange(string[] pattern, ChangeListener<Json> listener)
        {
            callbacks.CheckThread();
            var entry = new Listener { Pattern = (string[])pattern.Clone(), Hear = listener };
            listeners.Add(entry);
            return () =>
            {
                entry.Hear = null;
                listeners.Remove(entry);
            };
        }

        /// <summary>The same, with each member read as a type, such as by a generated <c>FromJson</c>.</summary>
        public Action OnChange<T>(string[] pattern, Func<Json, T> read, ChangeListener<T> listener) where T : class =>
            OnChange(pattern, (now, before, at) => listener(now == null ? null : read(now), before == null ? null : read(before), at));

        /// <summary>Completes once the view reflects every event that was answered before this call.</summary>
        public Task Sync()
        {
            callbacks.CheckThread();
            return Await(new Waiter { Sync = feed.RequestSync() });
        }

        /// <summary>Gives a call's result once the view reflects its event: <c>await room.Reflect(session.Call(…))</c>.</summary>
        public async Task<Committed<T>> Reflect<T>(Task<Committed<T>> call)
        {
            var result = await call;
            callbacks.CheckThread();
            if (!Shows(result.Stamp)) await Await(new Waiter { Stamp = result.Stamp, SyncAt = Clock.Now + WaitBeforeSync });
            return result;
        }

        public void Dispose()
        {
            callbacks.CheckThread();
            isDisposed = true;
            feed.End(new LoomException("closed", "the mirror is closed"));
        }

        bool Shows(string stamp) => stamp != null && feed.IsLive && Stamp == feed.Stamp && string.CompareOrdinal(Stamp, stamp) >= 0;

        Task Await(Waiter waiter)
        {
            if (feed.Error != null) return Task.FromException(feed.Error);
            waiters.Add(waiter);
            return waiter.Done.Task;
        }

        void Publish()
        {
            var before = Json;
            if (!isDisposed)
            {
                Json = feed.View;
                Stamp = feed.Stamp;
            }
            if (Json != before) Announce(before, feed.TakeTouched());
            for (var index = 0; index < waiters.Count; index++)
                if (Settles(waiters[index])) waiters.RemoveAt(index--);
            if (feed.Error != null) Tell(() => Ended?.Invoke(feed.Error));
        }

        bool Settles(Waiter waiter)
        {
            var isDone = !isDisposed && Json != null && (feed.Synced >= waiter.Sync || Shows(waiter.Stamp));
            if (isDone || feed.Error != null)
            {
                callbacks.Add(waiter.Finish(isDone ? null : feed.Error));
                return true;
            }
            if (Clock.Now >= waiter.SyncAt && waiter.Sync == long.MaxValue) waiter.Sync = feed.RequestSync();
            return false;
        }

        void Announce(Json before, Touched touched)
        {
            foreach (var listener in listeners) Compare(Json, before, touched, listener);
            if (Differs(Json, before, touched)) Tell(() => Changed?.Invoke());
        }

        static bool Differs(Json now, Json before, Touched touched)
        {
            if (touched == null) return !Equals(now, before);
            foreach (var member in touched)
                if (Differs(now.Find(member.Key), before.Find(member.Key), member.Value)) return true;
            return false;
        }

        void Compare(Json now, Json before, Touched touched, Listener listener)
        {
            if (now == before) return;
            if (keys.Count == listener.Pattern.Length)
            {
                if (Differs(now, before, touched)) Report(now, before, listener);
                return;
            }
            var wanted = listener.Pattern[keys.Count];
            foreach (var key in wanted != "*" ? new[] { wanted } : touched?.Keys ?? KeysOf(before).Union(KeysOf(now)))
            {
                Touched within = null;
                touched?.TryGetValue(key, out within);
                keys.Add(key);
                Compare(now?.Find(key), before?.Find(key), within, listener);
                keys.RemoveAt(keys.Count - 1);
            }
        }

        static IEnumerable<string> KeysOf(Json value) => value?.Kind == JsonKind.Object ? value.Table.Keys : Enumerable.Empty<string>();

        void Report(Json now, Json before, Listener listener)
        {
            var at = keys.ToArray();
            Tell(() => listener.Hear?.Invoke(now, before, at));
        }

        void Tell(Action callback) => callbacks.Add(() => { if (!isDisposed) callback(); });

        sealed class Listener
        {
            public string[] Pattern;
            public ChangeListener<Json> Hear;
        }

        /// <summary>It is done once this <c>sync</c> has been answered, or the view has this stamp.</summary>
        sealed class Waiter
        {
            public readonly TaskCompletionSource<bool> Done = new TaskCompletionSource<bool>();
            public long Sync = long.MaxValue;
            public string Stamp;
            public double SyncAt;

            public Action Finish(LoomException error) => () =>
            {
                if (error == null) Done.SetResult(true);
                else Done.SetException(error);
            };
        }
    }
}
