using System;
using System.Collections.Generic;

namespace Loom
{
    /// <summary>One connection to one node. It passes messages on, presents tokens and notices silence; others decide all else.</summary>
    sealed class Link
    {
        /// <summary>From dialling an address to <c>hello</c>. The pool does not wait this long before it tries another node as well.</summary>
        const double OpeningTimeout = 5;
        /// <summary>A node answers every call within 5 s, but may answer two copies with one reply. After this, nothing is owed.</summary>
        const double ForgetCallsAfter = 6;
        /// <summary>Even a busy connection is pinged at every so many beats, since the answer also corrects the clock.</summary>
        const int BeatsPerClockCheck = 4 * Vigil.BeatsPerSilence;

        readonly Pool pool;
        /// <summary>The sessions that wait for room in the window, in the order of their turns.</summary>
        readonly LinkedList<Outbox> turns = new LinkedList<Outbox>();
        readonly Dictionary<Outbox, LinkedListNode<Outbox>> places = new Dictionary<Outbox, LinkedListNode<Outbox>>();
        /// <summary>When each <c>hello</c> that is still to come was asked for.</summary>
        readonly Queue<double> pingedAt = new Queue<double>();
        /// <summary>The one that may send a call ahead of those.</summary>
        Outbox resumed;
        Wire wire;
        string presented;
        /// <summary>When the node stopped taking its token. It then takes no more calls, and waits for its replies.</summary>
        double? revokedAt;
        long owedReplies;
        long window = long.MaxValue;
        double calledAt;
        double nextBeat;
        long beats;
        readonly Vigil vigil = new Vigil();
        /// <summary>It has outlasted the allowed silence with every call answered.</summary>
        bool hasCaughtUp;
        /// <summary>It has been asked for outputs or a view.</summary>
        bool hasFeeds;

        public Link(KnownNode node, Pool pool, bool isCandidate)
        {
            Node = node;
            this.pool = pool;
            IsCandidate = isCandidate;
            DialledAt = UsedAt = Clock.Now;
        }

        public KnownNode Node { get; }
        /// <summary>It was dialled to be the primary, and is not open yet.</summary>
        public bool IsCandidate { get; set; }
        public bool IsOpen { get; private set; }
        public bool IsClosed { get; private set; }
        public double DialledAt { get; private set; }
        public double OpenedAt { get; private set; } = double.PositiveInfinity;
        public double UsedAt { get; private set; }
        /// <summary>When it last carried a subscription or a mirror.</summary>
        public double? FedAt { get; set; }
        public bool HasBeenPrimary { get; set; }
        /// <summary>The node would not open it with its token.</summary>
        public bool WasRefused { get; private set; }
        /// <summary>For how many times the allowed silence nothing has come.</summary>
        public int Silences => vigil.Silences;
        /// <summary>A large frame is arriving, or may be. If it never ends, the link's silence is the pool's to judge.</summary>
        public bool MayBeBringingAnswer => Silences > 0 || wire.IsWithinFrame;
        /// <summary>Whether no large message can have been left over from an earlier connection.</summary>
        public bool HasSettled => hasCaughtUp && !hasFeeds;
        /// <summary>Until then it is avoided, since its node may be cut off from the others.</summary>
        public double SuspectUntil { get; set; }
        public double SuspectedAt { get; set; }
        /// <summary>The client has run out of patience with it since it last served.</summary>
        public bool HasFailed { get; set; }
        /// <summary>As its <c>hello</c> has told.</summary>
        public string NodeName { get; private set; } = "";
        /// <summary>The subject and role of the token that was presented last.</summary>
        public string Caller { get; private set; } = "";

        /// <summary>False while the node would refuse a request for want of a fresh token.</summary>
        public bool MayAsk =>
            IsOpen && revokedAt == null && (pool.Tokens == null || (!pool.Tokens.IsPending && presented == pool.Tokens.Current));

        public void Send(Json message)
        {
            KeepOpen();
            hasFeeds = true;
            if (IsOpen) wire.Send(message.ToString());
        }

        public void SendCall(string call)
        {
            owedReplies++;
            UsedAt = calledAt = Clock.Now;
            wire.Send(call);
        }

        public void KeepOpen() => UsedAt = Clock.Now;

        /// <summary>Whether the window has room for a call. If not, the session is told when its turn has come.</summary>
        /// <remarks>A call that may have been applied goes first, since no deadline ends its wait.</remarks>
        public bool HasRoom(Outbox session, bool isInDoubt)
        {
            var isItsTurn = isInDoubt || turns.Count == 0 || resumed == session;
            resumed = null;
            if (isItsTurn && owedReplies < window && MayAsk) return true;
            LinkedListNode<Outbox> place;
            if (!places.TryGetValue(session, out place)) place = places[session] = turns.AddLast(session);
            if (isInDoubt)
            {
                turns.Remove(place);
                turns.AddFirst(place);
            }
            return false;
        }

        public void Close(string why)
        {
            if (IsClosed) return;
            IsOpen = false;
            IsClosed = true;
            wire?.Close();
            pool.HandleClosed(this, why);
        }

        public void Poll()
        {
            if (IsOpen && pool.Tokens?.IsLapsing == true) Close("the token is about to expire, and no other has come");
            if (!IsClosed && pool.Tokens?.IsPending != true) DialOrRenew();
            if (wire == null || IsClosed) return;
            if (wire.TakeSignOfLife())
            {
                if (Silences > 0) pool.HandleLateAnswer();
                vigil.HandleFrame();
            }
            // Only what is there now, so that a flood can't hold up the game's frame.
            Arrival arrival;
            for (var left = wire.Unread; left > 0 && !IsClosed && wire.TryTake(out arrival); left--) Receive(arrival);
            if (!IsOpen && Clock.Now - wire.AttemptedAt > OpeningTimeout) Close("no `hello` came");
            // A call whose refusal is not read would stay in doubt, and could never be given up.
            if (revokedAt != null && (owedReplies == 0 || Clock.Now - revokedAt > pool.Silence)) Close("the node has refused the token");
            if (IsOpen && Clock.Now >= nextBeat) Beat();
            while (turns.Count > 0 && owedReplies < window && MayAsk)
            {
                resumed = turns.First.Value;
                turns.RemoveFirst();
                places.Remove(resumed);
                resumed.Send();
            }
            resumed = null;
        }

        void DialOrRenew()
        {
            var token = pool.Tokens?.Current;
            if (pool.Tokens != null && token == null)
            {
                // Without a token the link ends, so that calls wait and are not refused.
                Close(pool.Tokens.Fault);
                return;
            }
            if (wire == null)
            {
                DialledAt = Clock.Now;
                pingedAt.Enqueue(DialledAt);
                wire = new Wire(pool.Dialler, Node.Address, IsCandidate ? Order.InTurn : Order.AsBefore, token);
            }
            else if (token != presented && pool.Tokens.HasExpired(presented))
            {
                // A call may have been refused for it. If that reply were lost, later calls would have overtaken this one.
                Close("the token has expired");
                return;
            }
            else if (token != presented)
            {
                wire.Send(((Json)new JsonObject { { "op", "auth" }, { "token", token } }).ToString());
            }
            presented = token;
            Caller = pool.Tokens?.Caller ?? "";
        }

        void Receive(Arrival arrival)
        {
            WasRefused = arrival.IsRefusal;
            if (arrival.IsRefusal) pool.Tokens?.HandleRefusal(presented);
            if (arrival.Frame == null) Close(arrival.Fault);
            else if (arrival.Frame.Kind != JsonKind.Array) Handle(arrival.Frame, arrival.At);
            else foreach (var message in arrival.Frame.Items) Handle(message, arrival.At);
            hasCaughtUp |= owedReplies == 0 && arrival.At - OpenedAt >= pool.Silence;
        }

        void Handle(Json message, double heardAt)
        {
            var op = message["op"].TextOrNull;
            if (op == "reply" && owedReplies > 0) owedReplies--;
            if (!message["error"].IsNull && HandleError(message["error"]))
            {
                if (op != "reply") return;
                // This copy counts as declined, so the call is sent again or given up.
                var declined = new JsonObject { { "retry", true }, { "taken", false } };
                message = new JsonObject { { "op", op }, { "client", message["client"] }, { "seq", message["seq"] }, { "error", declined } };
            }
            if (op == "window") window = Math.Max(message["calls"].IntegerOrZero, 1);
            else if (op == "hello") HandleHello(message["node"].TextOrNull ?? "", message["time"].IntegerOrZero, heardAt);
            else if (IsOpen) pool.HandleMessage(this, message);
        }

        /// <summary>True for a refusal of the token, after which calls and feeds resume elsewhere with the source's next.</summary>
        bool HandleError(Json error)
        {
            var mayGetAnother = error["code"].TextOrNull == "unauthorized" && pool.Tokens?.IsFixed == false;
            if (mayGetAnother && revokedAt == null)
            {
                pool.Tokens.HandleRefusal(presented);
                revokedAt = Clock.Now;
            }
            if (!IsOpen) Close(error["message"].TextOrNull ?? "refused");
            return mayGetAnother;
        }

        void HandleHello(string nodeName, long clusterMs, double heardAt)
        {
            // The `hello` may have waited through the sleep.
            pool.NoticeWaking();
            if (IsClosed) return;
            pool.Clock.Correct(clusterMs, pingedAt.Count > 0 ? pingedAt.Dequeue() : heardAt, heardAt);
            if (IsOpen) return;
            // A handshake takes three round trips with TLS.
            vigil.NoteRoundTrip((heardAt - wire.AttemptedAt) / 3 * Vigil.BeatsPerSilence / pool.Silence);
            IsOpen = true;
            NodeName = nodeName;
            OpenedAt = heardAt;
            pool.HandleOpened(this);
            IsCandidate = false;
        }

        void Beat()
        {
            // Frames must not stretch every beat, nor a stall be made up for.
            var length = pool.Silence / Vigil.BeatsPerSilence;
            nextBeat = Math.Max(nextBeat, Clock.Now - length / 2) + length;
            beats++;
            if (Clock.Now - calledAt > ForgetCallsAfter) owedReplies = 0;
            var result = vigil.HandleBeat(owedReplies > 0, pool.Patience, pool.IsHasty);
            if (result == BeatResult.Ping || (vigil.UnansweredBeats == 0 && beats % BeatsPerClockCheck == 0))
            {
                pingedAt.Enqueue(Clock.Now);
                wire.Send("{\"op\":\"ping\"}");
            }
            if (result == BeatResult.Silent) pool.HandleSilence(this);
        }
    }
}
