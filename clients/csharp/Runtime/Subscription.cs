using System;
using System.Threading.Tasks;

namespace Loom
{
    /// <summary>What an event emitted at a context.</summary>
    public struct Output<T>
    {
        internal Output(long n, string stamp, T data)
        {
            N = n;
            Stamp = stamp;
            Data = data;
        }

        /// <summary>Its number. A context's outputs are numbered from 1, without holes.</summary>
        public long N { get; }
        /// <summary>The stamp of the event that emitted it.</summary>
        public string Stamp { get; }
        public T Data { get; }
    }

    /// <summary>A context's outputs, each once and in order, whichever nodes fail. Disposing of it unsubscribes.</summary>
    public sealed class Subscription : IDisposable
    {
        readonly Callbacks callbacks;
        readonly Action<Json> handleOutput;
        readonly TaskCompletionSource<long> confirmed = new TaskCompletionSource<long>();
        bool isDisposed;

        internal Subscription(Callbacks callbacks, long? from, Action<Json> handleOutput)
        {
            this.callbacks = callbacks;
            this.handleOutput = handleOutput;
            Wanted = from;
        }

        /// <summary>
        /// Gives the number of the first output, once a node has confirmed. The outputs of every event that is sent after that will
        /// be seen.
        /// </summary>
        public Task<long> Confirmed => confirmed.Task;

        /// <summary>The outputs before this number are no longer kept, because the client was away or behind for too long.</summary>
        public event Action<long> Gap;

        /// <summary>The subscription was refused or is over, for another reason than its disposal. This follows the last output.</summary>
        public event Action<LoomException> Ended;

        /// <summary>The next output's number. It is unknown until confirmed, if that is "from now on".</summary>
        internal long? Wanted { get; private set; }
        /// <summary>Known once confirmed. It keeps a resumption from passing to a context that has since come to the same path.</summary>
        internal long? Incarnation { get; private set; }
        /// <summary>Known once confirmed. It keeps a resumption from passing to another cluster, as after a restore.</summary>
        internal long Cluster { get; private set; }
        internal bool IsClosed { get; private set; }
        internal Action OnEnd { get; set; }

        public void Dispose()
        {
            callbacks.CheckThread();
            isDisposed = true;
            End(new LoomException("closed", "the subscription is closed"));
        }

        internal void Confirm(long next, long incarnation, long cluster)
        {
            var first = Wanted ?? next;
            Wanted = first;
            Incarnation = incarnation;
            Cluster = cluster;
            callbacks.Add(() => confirmed.TrySetResult(first));
            SkipTo(next);
        }

        internal void SkipTo(long next, bool isForOthers = false)
        {
            if (next <= Wanted) return;
            Wanted = next;
            if (!isForOthers) Tell(() => Gap?.Invoke(next));
        }

        internal void Deliver(Json output)
        {
            Wanted++;
            Tell(() => handleOutput(output));
        }

        internal void End(LoomException error)
        {
            if (IsClosed) return;
            IsClosed = true;
            OnEnd();
            callbacks.Add(() => confirmed.TrySetException(error));
            Tell(() => Ended?.Invoke(error));
        }

        void Tell(Action callback) => callbacks.Add(() => { if (!isDisposed) callback(); });
    }

    /// <summary>The node's end of a subscription.</summary>
    /// <remarks>
    /// Messages do not say which request they answer. So there is one request at a time, and even one that is withdrawn has its
    /// answer: then whatever comes before that answer belongs to an earlier one.
    /// </remarks>
    sealed class Watch
    {
        /// <summary><c>Superseded</c> means asked, for a subscription that has since been closed.</summary>
        enum State { Unasked, Asked, Superseded, Flowing }

        /// <summary>This keeps a node that refuses for now from being asked at every poll.</summary>
        const double ShortestInterval = 0.05;
        /// <summary>A node that puts a request off only after this long has tried to reach the context, and needs no second chance.</summary>
        /// <remarks>It is not asked again for up to as long, in which another can be dialled.</remarks>
        const double SlowRefusal = 1;

        readonly string context;
        readonly Pool pool;
        State state;
        Link link;
        double askedAt = double.NegativeInfinity;
        /// <summary>Where its latest request got a retryable error, and when it may ask there again.</summary>
        Link putOffBy;
        double notBefore;

        public Watch(string context, Pool pool)
        {
            this.context = context;
            this.pool = pool;
        }

        public Subscription Subscription { get; private set; }

        public void Serve(Subscription subscription)
        {
            Subscription = subscription;
            subscription.OnEnd = WithdrawIfClosed;
            if (state == State.Asked) state = State.Superseded;
            if (state == State.Flowing) Withdraw();
        }

        /// <summary>Brings the subscription to its best node, or ends it. Returns whether the watch is still needed.</summary>
        public bool Review()
        {
            var best = pool.LinkForFeed(context);
            if (link?.IsClosed == true || (state == State.Flowing && (Subscription.IsClosed || link != best)))
            {
                Withdraw();
            }
            else if (link != null && state != State.Flowing && pool.WaitedSince(askedAt) > Pool.Overdue)
            {
                pool.Suspect(link, Errand.Feed);
                Withdraw();
            }
            var isDue = state == State.Unasked && !Subscription.IsClosed && Clock.Now - askedAt > ShortestInterval;
            if (isDue && (best != putOffBy || Clock.Now >= notBefore) && best?.MayAsk == true) Ask(best);
            return !Subscription.IsClosed || state != State.Unasked;
        }

        public void HandleMessage(Link from, Json message)
        {
            var op = message["op"].TextOrNull;
            var hasEnded = message["ended"].IsTrue;
            // An end answers no request, so one that comes before the answer belongs to a subscription that was withdrawn.
            if (from != link || (hasEnded && state != State.Flowing)) return;
            if (state == State.Superseded)
            {
                if (op == "subscribed" || op == "error") Withdraw();
            }
            else if (op == "error")
            {
                var wasSlow = state == State.Asked && Clock.Now - askedAt > SlowRefusal;
                state = State.Unasked;
                link = null;
                var error = message["error"];
                if (!error["retry"].IsTrue) Subscription.End(hasEnded ? new EndedException(error) : new RefusedException(error));
                else if (putOffBy != null || wasSlow) pool.Shun(from);
                putOffBy = error["retry"].IsTrue ? from : null;
                notBefore = Clock.Now + pool.Pause(wasSlow ? SlowRefusal : 0);
            }
            else if (op == "subscribed" && state == State.Asked)
            {
                state = State.Flowing;
                putOffBy = null;
                pool.HandleService(from, Errand.Feed);
                Subscription.Confirm(message["next"].IntegerOrZero, message["incarnation"].IntegerOrZero, message["cluster"].IntegerOrZero);
                WithdrawIfClosed();
            }
            else if (op == "gap" && state == State.Flowing)
            {
                Subscription.SkipTo(message["next"].IntegerOrZero, message["withheld"].IsTrue);
            }
            else if (op == "output" && state == State.Flowing)
            {
                if (message["n"].IntegerOrZero == Subscription.Wanted) Subscription.Deliver(message);
                else if (message["n"].IntegerOrZero > Subscription.Wanted) Withdraw();
            }
        }

        void Ask(Link best)
        {
            state = State.Asked;
            link = best;
            askedAt = Clock.Now;
            var request = new JsonObject { { "op", "subscribe" }, { "context", context }, { "cluster", Subscription.Cluster } };
            if (Subscription.Wanted != null) request.Add("from", Subscription.Wanted.Value);
            if (Subscription.Incarnation != null) request.Add("incarnation", Subscription.Incarnation.Value);
            link.Send(request);
        }

        /// <summary>Tells the node at once, since a subscription counts against its limit until then.</summary>
        void WithdrawIfClosed()
        {
            if (!Subscription.IsClosed) return;
            if (state == State.Flowing) Withdraw();
            if (state != State.Asked) return;
            link.Send(new JsonObject { { "op", "withdraw" }, { "context", context } });
            state = State.Superseded;
        }

        void Withdraw()
        {
            link.Send(new JsonObject { { "op", "unsubscribe" }, { "context", context } });
            state = State.Unasked;
            link = null;
        }
    }
}
