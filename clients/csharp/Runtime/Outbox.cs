using System;
using System.Collections.Generic;
using System.Globalization;

namespace Loom
{
    abstract class OpenCall
    {
        public string To;
        /// <summary>The members <c>to</c>, <c>event</c> and <c>args</c>, as JSON.</summary>
        public string Fields;
        public double Deadline;
        /// <summary>Chosen when the call is first sent, so giving up an unsent one leaves no hole. Until then it is 0.</summary>
        public long Seq;
        public long At;
        /// <summary>The copies that were sent and not declined. While there is none, the event has certainly not been applied.</summary>
        public int Copies;

        /// <summary>Takes a reply that is not a retryable error.</summary>
        public abstract void Settle(Json reply);
        public abstract void Fail(LoomException error);
    }

    /// <summary>The client's half of the protocol's rules on order and overload: one session's unanswered calls.</summary>
    /// <remarks>It changes connection in two cases only: it has nothing in flight, or it sends everything unanswered again.</remarks>
    sealed class Outbox
    {
        /// <summary>The most unanswered calls that a session holds. A further one fails with <c>backlog</c>.</summary>
        public const int MaxOpenCalls = 4096;
        /// <summary>A session's window until a node tells it another, and the widest that it uses. Further calls wait, unsent.</summary>
        const int WidestWindow = 256;
        /// <summary>A correction of the clock by less than this may be the network's delay.</summary>
        const long ClockSlackMs = 1000;
        /// <summary>A session that is stranded tells the pool so this often, since its node may hold a call for seconds.</summary>
        const double Reminder = 0.5;
        const string Misdated = "the call was dated by a wrong clock, and an earlier copy of it may have taken effect";
        const string OtherCaller = "the token is now another caller's, and an earlier copy of the call may have taken effect";

        readonly Pool pool;
        readonly Callbacks callbacks;
        /// <summary>In <c>seq</c> order, with the unsent ones last.</summary>
        readonly List<OpenCall> open = new List<OpenCall>();
        /// <summary>How many of them, from the front, have been sent since the last retryable error or new connection.</summary>
        int inFlight;
        long latestSeq;
        /// <summary>No unsent call has an earlier deadline.</summary>
        double nextDeadline = double.PositiveInfinity;
        /// <summary>Rounds of sending again since the last outcome.</summary>
        int setbacks;
        /// <summary>When it last told the pool that its patience had run out, if it has found no sound link since.</summary>
        double? strandedAt;
        /// <summary>Nothing is sent before this, since the node would refuse it.</summary>
        double? waitUntil;
        /// <summary>The wait is the pause that came with a declined call, so nothing cuts it short.</summary>
        bool isPaused;
        long window = WidestWindow;
        Link link;
        /// <summary>The subject and role under which it last sent. Its event ids are that caller's.</summary>
        string caller;
        /// <summary>When it last sent a call while it had none in flight.</summary>
        double sentAt;
        /// <summary>When it last had an outcome, became busy or changed connection.</summary>
        double progressAt;

        public Outbox(Pool pool, Callbacks callbacks)
        {
            this.pool = pool;
            this.callbacks = callbacks;
        }

        /// <summary>Being random, no name is ever used twice.</summary>
        public string Name { get; } = Convert.ToBase64String(Guid.NewGuid().ToByteArray()).TrimEnd('=');
        public bool IsEmpty => open.Count == 0;

        public void Push(OpenCall call)
        {
            if (open.Count == MaxOpenCalls) throw new LoomException("backlog", "too many calls are unanswered");
            if (IsEmpty) Use(pool.Route(call.To) ?? pool.IfSound(link));
            open.Add(call);
            nextDeadline = Math.Min(nextDeadline, call.Deadline);
            Send();
        }

        public void HandleReply(Link from, Json reply)
        {
            var index = IndexOf(reply["seq"].IntegerOrZero);
            var error = reply["error"];
            // An error speaks only of one copy of a call, and the copy that counts is on the session's connection.
            if (index < 0 || (!error.IsNull && from != link)) return;
            var call = open[index];
            if (!error["retry"].IsTrue) pool.HandleService(from, Errand.Call);
            if (reply["via"].TextOrNull != null) pool.HandleVia(reply["via"].TextOrNull, error.IsNull ? call.To : null);
            if (from == link && reply["window"].IntegerOrZero > 0) window = Math.Min(reply["window"].IntegerOrZero, WidestWindow);
            // A call's `at` never changes, so one that a wrong clock has dated would hold up its session until that time came.
            // It goes only once it is the oldest, so that the next `ack` covers it.
            if (error["early"].IsTrue && index == 0 && call.At > pool.Clock.ClusterMs + ClockSlackMs)
            {
                reply = new JsonObject { { "error", new JsonObject { { "code", "expired" }, { "message", Misdated } } } };
            }
            else if (error["retry"].IsTrue)
            {
                HandleRetryable(call, error);
                return;
            }
            RemoveAt(index);
            setbacks = 0;
            strandedAt = null;
            progressAt = Clock.Now;
            callbacks.Add(() => call.Settle(reply));
        }

        /// <summary>Leaves a connection that gives no answer of any kind, and does whatever else is due.</summary>
        public void Review()
        {
            if (inFlight > 0 && pool.WaitedSince(Math.Max(progressAt, sentAt)) > Pool.Overdue && !link.MayBeBringingAnswer)
            {
                pool.Suspect(link, Errand.Call);
                Use(null);
            }
            else if (link?.IsOpen == true && strandedAt != null)
            {
                if (Clock.Now - strandedAt > Reminder) Strand();
                if (pool.IfSound(link) == null && pool.IfSound(pool.Primary) != null) Use(null);
            }
            Send();
        }

        void Strand()
        {
            strandedAt = Clock.Now;
            pool.Suspect(link, Errand.Call);
        }

        public void Abandon(LoomException error)
        {
            while (!IsEmpty) FailAt(0, error);
        }

        public void Send()
        {
            pool.NoticeWaking();
            var now = Clock.Now;
            GiveUpLate(now);
            if (IsEmpty)
            {
                strandedAt = null;
                return;
            }
            if (now >= waitUntil) EndWait(now);
            if (link == null || link.IsClosed) Use(pool.Primary);
            while (link != null && waitUntil == null && inFlight < Math.Min(open.Count, window))
            {
                // Under another caller a call would be a new event. Those behind it could overtake it, so they fail too.
                if (caller != link.Caller && open.Exists(other => other.Copies > 0))
                {
                    Abandon(new RefusedException("unauthorized", OtherCaller));
                    return;
                }
                caller = link.Caller;
                if (!link.HasRoom(this, open[inFlight].Copies > 0)) return;
                // The time for which a window has held it back is not the node's silence.
                if (inFlight == 0) sentAt = now;
                var call = open[inFlight++];
                if (call.Seq == 0)
                {
                    call.Seq = ++latestSeq;
                    call.At = pool.Clock.ClusterMs;
                }
                call.Copies++;
                link.SendCall(string.Format(
                    CultureInfo.InvariantCulture,
                    "{{\"op\":\"call\",\"client\":\"{0}\",\"seq\":{1},\"at\":{2},\"ack\":{3},{4}}}",
                    Name, call.Seq, call.At, open[0].Seq - 1, call.Fields));
            }
        }

        void HandleRetryable(OpenCall call, Json error)
        {
            var isDeclined = error["taken"].IsFalse;
            if (isDeclined && call.Copies > 0) call.Copies--;
            // One error usually brings others for the calls behind it, and those share the wait.
            if (waitUntil != null && (isPaused || !isDeclined)) return;
            waitUntil = Math.Max(waitUntil ?? 0, Clock.Now + pool.Backoff(setbacks++, error));
            isPaused = isDeclined;
            inFlight = 0;
            // No other node would shorten the wait for an overloaded shard.
            if (error["code"].TextOrNull != "overloaded") return;
            progressAt = waitUntil.Value;
            strandedAt = null;
        }

        void EndWait(double now)
        {
            waitUntil = null;
            isPaused = false;
            if (link == null || now - progressAt <= Pool.PatienceWithErrors) return;
            Strand();
            if (pool.Primary != link) Use(null);
        }

        /// <summary>Starts afresh on a connection: whatever is unanswered will be sent there, lowest first.</summary>
        void Use(Link next)
        {
            link = next;
            if (pool.IfSound(link) != null) strandedAt = null;
            inFlight = 0;
            if (!isPaused) waitUntil = null;
            progressAt = Math.Max(Clock.Now, waitUntil ?? 0);
        }

        void GiveUpLate(double now)
        {
            // A declined call goes only once it is the oldest, so that the next `ack` covers it.
            var nextChance = Math.Max(now, waitUntil ?? 0);
            while (!IsEmpty && open[0].Seq != 0 && open[0].Copies == 0 && open[0].Deadline < nextChance) GiveUpAt(0);
            if (now <= nextDeadline) return;
            nextDeadline = double.PositiveInfinity;
            for (var index = inFlight; index < open.Count; index++)
            {
                if (open[index].Seq != 0) continue;
                if (now > open[index].Deadline) GiveUpAt(index--);
                else nextDeadline = Math.Min(nextDeadline, open[index].Deadline);
            }
        }

        void GiveUpAt(int index) => FailAt(index, GivenUp());

        public static LoomException GivenUp() => new LoomException("given_up", "the call could not be sent before its deadline");

        void FailAt(int index, LoomException error)
        {
            var call = open[index];
            RemoveAt(index);
            callbacks.Add(() => call.Fail(error));
        }

        void RemoveAt(int index)
        {
            open.RemoveAt(index);
            if (index < inFlight) inFlight--;
        }

        int IndexOf(long seq)
        {
            for (var index = 0; index < open.Count && open[index].Seq != 0; index++)
                if (open[index].Seq == seq) return index;
            return -1;
        }
    }
}
